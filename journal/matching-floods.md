# Storms that one column cannot take

**Problem.** When all 500,000 pairs of `dense` were deleted, the next result had 0.90 to 0.92 of the maximum, after nine exchanges. On small
grids a storm took up to 58. A relay holds 87,000 edges and its row had 70,000 free loads, so most loads arrived with one edge or none, and
the few edges of a load led to different solvers. We had suspected the solvers' time. It was 11 ms, against 62 for the sample.

Figures are from the study, seed 1, and are deterministic. This is the benchmark's cycle of storms at a tenth of the size. The first and
fifth delete all pairs, and the third and seventh a fifth:

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 10 --rest-jobs 40 --jobs 4 --checks 8 \
    --edges-per-update 125 --storm-every 4
```

## Weighed on paper

| option | why not |
|---|---|
| Every cell a relay, and solvers that hear from all | Some nodes would talk to every other ([four-exchanges](four-exchanges.md)). |
| Every cell a relay, and a sixth exchange to reach the solver | The cells of a row still cannot know which solver to sample for, so a load brings each one edge. |
| Working memory that grows into a cell's free room | Deletions reserve nothing, so it would have to be held at all times, and be lost to other graphs. |
| A load's home names its best column with every price | That is known before the storm, when all carriers still count. It would not serve a partial one. |
| **Bids, as in [the first matching](matching-storms.md)** | Chosen (610def1), in place of the split over two columns. |

So a *flooded* pass differs from an ordinary one, which we had wanted to avoid: 300 lines in `flood/`. It has the same four steps, the same
min-cost flow, and the same way of dividing a solver's memory. The solver answers with one byte a load, and the edge's cell announces the pair.
Pairs that do not fit then cost one more exchange, where they had cost a pass of four. But the solver cannot sum the digest without ids, so
the totals take a sixth exchange.

A row is flooded if its free loads would fill half a solver. Rows guess that by themselves, and if they differ, all bid one step later.

## What the pass's quality depends on

| quality of the storm's own result | all pairs | a fifth | all pairs again |
|---|--:|--:|--:|
| two columns and two passes, in nine exchanges (c43bc34) | 0.915 | 0.961 | 0.909 |
| bids, by the roots of the edges' fractions as at a relay; six exchanges from here on | 0.934 | 0.958 | 0.922 |
| by their fourth roots | 0.909 | 0.946 | 0.896 |
| by the fractions | 0.954 | 0.964 | 0.936 |
| and a load's edges chosen with a third of the noise | 0.963 | 0.969 | 0.944 |
| and no noise, and twice the solver's memory | 0.974 | 0.969 | 0.956 |
| **as built: a quarter of the noise, bids of six bytes, a little more memory** | **0.971** | **0.965** | **0.953** |
| the same with half the solver's work, and with four times as much | 0.971, 0.973 | 0.966, 0.965 | 0.954, 0.955 |
| an ordinary pass for the fifth, with the second row's bids for the others | | 0.942 | |

An ordinary sample is drawn in proportion to the fractions, as it has many jobs to find an edge in. A flood has one try, and most carriers
have few loads that they are right for. So it wants the best edges, and not a fair sample.

What a solver holds matters, and how hard it works does not. `flow.rs` took 48 bytes a load and 11 an edge, and now takes 30 and 4. One
solver then holds a column's 70,000 loads with four edges each.

## Storms wear the graph down

Each deletes the best edges, and by the seventh storm the result is under 0.95. About half of what is missing is loads that lost at their
solver, and have a free carrier in another column. These runs came later, with annealed prices:

| | exchanges | 1st | 5th | 7th | 9th |
|---|--:|--:|--:|--:|--:|
| one flood | 6 | 0.973 | 0.958 | 0.945 | 0.945 |
| lower both ends' prices by the fraction that the deleted edge carried (37b6ba3) | 6 | 0.968 | 0.946 | 0.943 | 0.931 |
| then the cells of one diagonal match their own edges (ac56eb2) | 7 | 0.979 | 0.963 | 0.948 | 0.951 |
| three diagonals in turn | 9 | 0.982 | 0.967 | 0.951 | 0.954 |
| **an ordinary second pass, if under 0.95 of the bound** (7c87d78) | 6 or 9 | 0.973 | 0.958 | **0.955** | **0.960** |

We had expected most from the prices, since a model of the first matching gained 0.008 by that. It lost, and we did not find out why.
Turns are cheap, but undo no pair. The second pass can, and needs no further code. It also wins where all pairs of a sparse graph go:

| 600,000 edges, two such storms | one flood | three turns | a second pass |
|---|--:|--:|--:|
| `sparse`, 7×7 cells of 12 MiB | 0.821, 0.813 | 0.863, 0.865 | 0.896, 0.913 |
| `sparse`, 2×3 cells of 48 MiB | 0.880, 0.873 | 0.917, 0.925 | 0.920, 0.928 |
| `scattered`, 7×7 | 0.841, 0.847 | 0.874, 0.891 | 0.842, 0.931 |
| `scattered`, 2×3 | 0.910, 0.902 | 0.947, 0.950 | 0.948, 0.951 |

A second pass is left out if it would take the job over nine exchanges, as in the first storm of the third row, whose news took two.

At first a flood was repeated if the loads that lost could make up a quarter of what was missing, and then whenever it ended under 0.95 of the
bound (e831ae5). Both were wrong on `wide`. A hub's return floods the rows, gains next to nothing, and the bound is loose, so the second pass
only doubled the job's time. Now a flood, like any pass, must have gained a twentieth of the weight.

## At full size

`study dense --edges 50000000 --cell-mib 48 --load-jobs 16 --rest-jobs 25 --jobs 36 --checks 1 --edges-per-update 125 --storm-every 4 --trace`
has the cells of 128 nodes, and batches as at 150 ms a round. The smaller storms between these took five exchanges, and no result had under 0.951.

| storm | 1st: all pairs | 3rd: a fifth | 5th: all | 7th: a fifth | 9th: all |
|---|--:|--:|--:|--:|--:|
| quality; exchanges | 0.967; 6 | 0.973; 6 | 0.964; 9 | 0.955; 9 | 0.951; 9 |
| the slowest cells' time, summed over the steps, ms | 165 | 43 | 189 | 54 | 196 |
| all cells' steps, CPU-s | 5.0 | 1.5 | 5.9 | 2.3 | 6.3 |

Before, the first had 0.902 in nine exchanges, with cells of 44 MiB. There the flood has 0.952, and a quarter more memory in its solvers makes
that 0.963: every edge of a load counts. We guessed that the solvers lacked room for the carriers that few loads name, and reserved some. That lost.
Nine exchanges are 1.35 s at 150 ms, so on a worn graph a storm of all pairs keeps its quality at the risk of a gap over two seconds.

## Small grids

| cause of long jobs | what changed |
|---|---|
| One row had one solver. | In a flood every cell can be one. |
| A cell that was behind sent nothing in the second step, and the totals showed the end of its news two steps late. | It goes on announcing, and the others sample as soon as their lines are done. |
| News was written twice, and a cell's own copy twice more. The quotas assumed two long lines. | One copy serves both lines, and quotas go by the number of peers. On 1×3 that is 2.5 times the news after the first step. |
| Leaves had the small quota of joins, although nothing answers them. | They have that of the news. |

Most exchanges, when 10,000 pairs go at a fiftieth of the room, as half a million would (`tests/rounds.rs`):

| grid | 1×3 | 2×2 | 3×3 | 4×6 | 9×9 |
|---|--:|--:|--:|--:|--:|
| before | 58 | 33 | 23 | 19 | 14 |
| now | 20 | 16 | 10 | 9 | 9 |

With batches of 200,000, which is what a manual batch is sure to hold, 3 to 16 nodes stay within nine. The exception is `stars` on three
nodes, whose storm frees 500,000 loads.

There, rounds and quality cannot both be had. These storms delete all 200,000 pairs on three nodes, whose news takes two exchanges each way:

| | exchanges | `layers` | `nested` | `sparse` |
|---|--:|--:|--:|--:|
| a second flood for the bids that did not fit (218,000 to 245,000 pairs) | 12 | 0.95 | 0.87 | 0.89 |
| one flood | 8 | 0.90 | 0.74 | 0.84 |
| the homes' bids first, so that every load has one (ce81ae9) | 8 | 0.92 | 0.70 | 0.82 |
| **one flood, with all the memory that the bids leave for the edges** | **8** | **0.93** | **0.78** | **0.86** |

We keep to the rounds, which the brief names, as the next job goes on at once.

## Three bugs on the way

- **A batch of separate edges was not wholly matched in its own job.** A small graph goes whole to one solver, pairs and all. Whether that
  had been full was guessed from the pairs that it made, so if old pairs filled it, new loads were dropped unnoticed. Relays now count them.
- **Weighted markets came to rest at 0.91 to 0.95**, with an exact bound and single edges that would have gained 4,000,000,000. A pair goes to
  the solver of its carrier if the search has reached that, and the load's better carrier went to the solver of the load. Both follow from ids, so
  they never met. A root and its carrier now share a group, and a carrier with room lets its pairs go. 360 markets with small quotas rest above 0.97.
- **Outbidding a fleet of 100,000 took 800 to 1,100 exchanges.** Each search of a solver began at the fleet's newest load, and used up its work
  before it came to the light ones. The loads now form a ring (74c3d92), and it takes 70 to 170.

## Misses

- **Half a million pairs on nine nodes or fewer.** A cell of three hears of 125,000 pairs in an exchange. Sharing one buffer among all peers
  would allow 200,000, with no slack left in the working memory. The first matching stayed within nine, at a quality of 0.54 to 0.98.
- **1.75M pairs of one row** are 30 MB for each of its cells, which by the quotas is over twenty exchanges (not run). Only telling the homes alone would avoid that, and the
  cells that have copies would then hear one exchange later in every job.
- **Jobs that must undo very many pairs to keep 2 + ε**, as when 100,000 are outbid or a fleet loses that capacity, take 21 to 30 exchanges.
  An audit uses one solver, which is what makes sure that it ends.
- **A load** ends at 0.80 to 0.88 on sparse graphs, 0.65 on `nested`, and 0.89 on `dense` in sixteen batches (0.91 in 28). The matching is
  nearly maximal, and what is missing takes long paths. A second pass finds few of them.

## Little slack in a frame

The larger quotas of joins and news bring a message near the limit of a frame, which is 6.29 MB. The largest that a hostile test produced was 5.2 MB.
By arithmetic the worst case, on 2×2 cells with 20 MiB of working memory, is about 6.15 MB. A larger frame is never sent, so its job would never end.
No test holds the quotas against that limit yet.
