# Storms, first design: solving on a diagonal

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: the first design for storms, and shipping a modest graph whole

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

The diagonal was replaced in 9e10a64, for the reasons in [matching-storms](matching-storms.md). Shipping a modest graph whole has stayed.

When every pair of `dense` was deleted, the next result had 0.70 of the maximum, and on small grids sparse storms took 13 to 17
exchanges. A gather can carry about five edges a vertex then, and most of them end at different solvers.

Figures are from the study, seed 1, and are deterministic. `--edges 5000000 --cell-mib 5` strains the caps as 50M edges do at 44 MiB.
"Model" marks a throwaway sequential simulation of the same graphs, which is not in the repository.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --edges 5000000 --grid 7x7 --cell-mib 5 \
    --load-jobs 10 --jobs 1 --checks 1 --edges-per-update 100000 --storm 50000
```

## The grid is already a random partition

The cells of a diagonal share no vertex, and hold 7M of the 50M edges, where a gather over all 49 cells carried 2.4M. So they solve
their own edges, with nothing gathered (**5ffc8e6**). That strands the vertices with no edge there, which then *visit* another solver.

| model, all pairs deleted, 7×7 | `dense` | `nested` | power law |
|---|--:|--:|--:|
| two gathers at one table | 0.64 | 0.69 | 0.69 |
| a gather, then two diagonals | 0.78 | 0.71 | 0.71 |
| one diagonal | 0.87 | 0.66 | 0.61 |
| three diagonals in turn | 0.87 | 0.74 | 0.76 |
| one diagonal, then a gather | 0.87 | 0.78 | 0.87 |
| **one diagonal, then visits** | 0.90 | 0.80 | 0.86 |
| and two more rounds of visits | 0.905 | 0.84 | 0.92 |

We guessed that visits would give 0.96. They stall at 0.90, because a visitor goes where it has the most edges, and most edges of
`dense` lead to a better carrier than the load deserves. The search's [prices](matching-search.md) know that, and outlast a storm.

| model, `dense` | quality |
|---|--:|
| visitors go where their edges are worth most | 0.91 |
| **and the first solve leaves out edges worth under 1/50**, with 0.8 visiting edges a pair | 0.96 |
| the same under 1/20: more visitors than the solvers can hear | 0.90 |
| no first solve, every load visits, and no cap | 0.99 |
| both sides move to their heaviest neighbours, and so pass each other | 0.89–0.93 |

The first build of that (**983c31a**) gave 0.92. With the caps raised, one solver had 6,100 loads for 7,000 carriers and another
7,900. Whole lines' prices were off by up to 40%: a relay's full channels had dropped 7% of the shares that prices are summed
from. Offers now go by rank (**303d3d2**), and a home ignores a sum with a part missing (**5ed80e5**). That last change took seeds
1 to 3 from 0.926, 0.949 and 0.940 to 0.954, 0.948 and 0.946.

Since 983c31a only one side visits, which is half the code. Without prices it costs up to 5 points: the first batch of `wide` on 3×3
fell from 0.94 to 0.89. **73597f1** has the version in which both do.

## Three things that the diagonal broke

- **It owns most of the pairs afterwards**, so the next storm's news would have left through one channel in seven. The room for
  broken pairs now goes by each cell's share of its line's pairs, which every cell can count from the news (**617af08**).
- **Clients delete what it publishes**, which are its best edges. When a coin chose the same diagonal again, three storms in a row
  gave 0.88, 0.81 and 0.74 at 20M edges. The diagonal now moves on by one with each storm (**0e78454**).
- **A row that foresaw a storm skipped its sample, and with it its vetoes.** When the storm did not come, a vertex was matched twice.
  The random test of P4 caught that before it landed.

## A modest graph goes whole

On the smallest grids a diagonal was no better than a gather, and on `half` worse. But 200,000 edges fit one solver at 8 bytes each,
if it may hear three and a half lines while the others are idle. So after a great batch such a graph is shipped whole (**449f7a6**).

| a first batch of 200,000 edges, `--cell-mib 28` | gather, f4fe8a1 | diagonal, 5ed80e5 | 449f7a6 |
|---|--:|--:|--:|
| `dense`, 1×3 | 0.84 | 0.91 | 1.00 |
| `nested`, 1×3 | 0.92 | 0.84 | 0.999 |
| `half`, 1×3 | 0.87 | 0.76 | 0.96 |
| `layers`, 2×2 | 0.90 | 0.89 | 0.9997 |
| flights (179,000), 1×3 | 0.97 | 0.97 | 1.00 |
| `wide`, 2×2: too many vertices to go whole | 0.56 | 0.91 | 0.91 |
| `paths`, 2×2: the same | 0.96, in 9 exchanges | 0.88 | 0.88 |

## Where it stood

The storm's own result. The search changed too between these commits, but does nothing in that job.

| graph, grid, pairs deleted | f4fe8a1: quality | exchanges | 449f7a6: quality | exchanges |
|---|--:|--:|--:|--:|
| `dense` 5M, 7×7, a tenth | 0.985 | 5 | 0.985 | 5 |
| a fifth | 0.961 | 5 | 0.962 | 5 |
| half | 0.86 | 5 | 0.967 | 7 |
| all | 0.70 | 5 | 0.955 | 7 |
| `dense` 5M, 13×13, all | 0.70 | 5 | 0.944 | 7 |
| `dense` 2M, 2×2, all | 0.92 | 5 | 0.986 | 7 |
| `nested` 2M, 7×7, 100,000 | 0.55 | 5 | 0.86 | 7 |
| `wide` 2.2M, 7×7, 500,000 | 0.78 | 5 | 0.94 | 7 |
| `wide` 2.2M, 3×3, 500,000 | 0.92 | 13 | 0.91 | 7 |
| `wide` 1.6M, 2×2, 500,000 | 0.88 | 17 | 0.77 | 8 |
| `paths` 1M, 3×3, 500,000 | 0.99 | 17 | 0.73 | 7 |

The last two are worse at once because they now end on time; two to four more jobs bring them to 0.95.

On a cluster of 128 nodes with `--round-delay 150ms`, one run each, on 32 cores that were busy with other work (load average 35 to
75). All answers were correct.

| `roundhouse bench` | commit | rounds, median / most | longest gap | longest wait | quality at the end | churn |
|---|---|--:|--:|--:|--:|--:|
| `storm --edges 50M --rate 500k --duration 25s --settle 3s` | 449f7a6 | 5 / 8 | 1.87 s | 3.12 s | 0.927 | 1.1% |
| `dense --edges 50M --rate 500k --duration 15s --settle 3s` | 449f7a6 | 5 / 6 | 1.00 s | 2.11 s (p99 1.96) | 0.966 | 1.5% |
| `storm --edges 20M --hub both --fault kill --victim worker --rate 200k --duration 40s --settle 10s` | 5ed80e5 | 5 / 8 | 1.73 s | 2.93 s | 0.947 | 1.5% |

The first two begin 3 s after a load, at a quality of 0.92 and with prices that have not settled. The last is a hub, storms, crashes and
the delay at once. At 50M edges that run did not finish within the two minutes that we gave it, so we have no figure.

## Misses

- Under a storm every 3 s, quality is still under 0.95 and churn over 0.5%.
- A line can hear of about 90,000 changed pairs in one exchange, and nothing helps a storm that needs more than its exchanges
  carry. At a fiftieth of the room (263a748), the equal of 500,000 pairs of two-sided stars took up to 16 exchanges on 2×2 and 11
  on 3×3. The equal of 200,000 takes at most 9 there, and so does 500,000 on 4×6 and 9×9 (`tests/rounds.rs`). A first batch of
  `half` with the equal of 2M pairs took 15 on 5×7.
- A visitor may undo old pairs of the diagonal: up to 1.4% of all pairs in the study's storms.
- Prices are off while a graph is loaded, so a load in ten great batches still ends at 0.85, and needs 12 more jobs to reach 0.95.
