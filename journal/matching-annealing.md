# Prices that settle in time, and a search that wastes less

**Problem.** The [priced method](matching-priced.md) was right, and slow. At 2 billion edges it had 0.920 after the load and rose 0.004 a
minute. `wide` proved only 0.69 of its bound, and `weighted-dense` 0.952. We did not know whether prices, search or bound were at fault.

Figures are from the study, at seed 1 or 2 and one run each, which is deterministic but moves by about 0.0005 with any change. Graphs and cells
are scaled down together. *Model* is a throwaway sequential Sinkhorn iteration on the same graphs, which is not in the repository.
A *sweep* refreshes every price once.

## What was at fault

We fixed the work for prices, or for the search, at the most that the quotas allow. This is the quality 50 jobs after a load.

| | as it was | all the prices | all the search | both | bound over the optimum |
|---|--:|--:|--:|--:|--:|
| `planted` | 0.973 | **0.993** | 0.969, at a third | 0.993 | 1.000 |
| `wide` | 0.947 | 0.955 | 0.944, at a third | **0.984** | **1.33** |
| `weighted-dense` | 0.984 | **0.990** | 0.982, at a third | 0.982 | 1.019 |

- **Prices were starved.** They were paid for by what the search gained, which is little while prices are cold. A sweep took 650 jobs at full size.
- **On `wide` the bound was poor**, more than the matching. It was 1.33 times the optimum, so 0.69 of it was probably about 0.92.
- **A flood hid half of its edges for good.** Free vertices were split over two columns by a fixed bit, so an edge between the halves was never
  sampled, and kept the flood up. On `wide` the load ended at 0.78, and at 0.91 once the bit changed with the job (59e3d27).

## Faster prices

In the model, this is the value of the fractional matching after 8 sweeps from cold, or with weights the bound after 4.

| | `planted` | `nested` | `weighted-dense` | `baseball` | |
|---|--:|--:|--:|--:|---|
| over-relax only steps of under two halvings, as before | 0.948 | 0.918 | 1.035 | 1.43 | |
| over-relax all steps, by two halvings at most | 0.956 | 0.934 | 1.020 | 1.18 | chosen, with three |
| and 0.85 in place of 0.7 | 0.971 | 0.948 | 1.019 | 1.17 | 0.8 chosen. 0.9 helped some and hurt others |
| a vertex with one edge has no price | 0.956 | 0.934 | 1.020 | 1.16 | we expected much of it |
| solve both ends of a pair at once | 0.956 | 0.934 | 1.022 | 1.18 | and more of this; it needs a byte |
| cool from 1/4 by 30% a sweep | 0.867 | 0.887 | 1.146 | 1.12 | too fast |
| **cool from 1/32 by 7% a sweep**, with four halvings | **0.983** | **0.963** | 1.015 | 1.10 | chosen, with 10% |

Slow cooling stretches all differences between prices a little in each sweep, which is just the way that they were drifting. It also ends lower than
a fixed temperature could: the bound on `rotations` went from 1.079 to 1.024, and on `tenders` from 1.056 to 1.015. Without weights a start at 1/8
did better still, on all four graphs that we tried. With weights it blurred the bound for longer, so those start at 1/32.

The temperature also says when prices need work. Updates raise it and sweeps lower it, so a stream pays for sweeps by its turnover. We had meant
to measure how far prices still move instead. But on paper their rounding alone moves 4% of a pair, and the slow drift that matters is smaller.

Refreshing the vertices that the search reaches (742ba71) helped while sweeps were rare: `rides` had 0.975 against 0.970. With four times the heat it
gained nothing for 15% more CPU, but for the bound on `tenders` (1.07 against 1.10), and 2b03d43 removed it.

## The bound without weights

A carrier was in the cover if its price was over 0.75. Prices drift there a few halvings a sweep, but they are in the right *order* almost at once.

| `wide`, in the model, after sweeps | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|
| prices as they are | 1.29 | 1.24 | 1.14 | 1.02 |
| rounded at 0.75 | 1.33 | 1.33 | 1.33 | 1.01 |
| **the best of several thresholds** | **1.023** | **1.004** | **1.000** | **1.000** |

A low threshold alone cuts through the classes of `planted` (1.04). So dual values have eight levels, the cells count eight covers, and the least is
the bound (2d4391b). That takes 48 bytes more in a tally, and none in a record.

On 13×14 cells the bound still stopped at 1.08. We blamed the hub, whose line has more records than a slice was sized for, and mending that gave 1.07.
The cause was that a home sent itself a quote even if it had no edge. In a sparse graph those overflowed their quota, always at the same vertices,
and a dual value falls only when all its cells quote. Without them the bound rests at 1.003.

## The search

| change | before | after | |
|---|--:|--:|---|
| Both ends of a slack pair grow their trees for one solver. They had been at two. | 0.988 | **0.993** | `weighted-dense`, in a stream |
| The tips of the trees invite spare places, which were mostly another solver's | 0.968 | **0.978** | `sparse`, 60 jobs after a load |
| No root where the solvers are about to work | 0.991 | **0.995** | `planted`, in a stream |
| Slack pairs are roots without weights too | 0.992 | **0.994** | `planted`, 330 jobs after a load |
| In place of that, every free vertex is a root | | 0.993 | the same. It is 0.004 better on `sparse`, and 0.005 worse on `wide` |

The first was why random markets came to rest at 0.92 with small quotas. The worst of 400 now has 0.985, and the test asks 0.98 of all. One more
rested at 0.98 because two roots that needed each other always had the same two solvers, so groups are now drawn for each job.

The fourth undoes an earlier finding. Once prices have settled over nested classes, they are zero at *both* free ends of an augmenting path, and the
whole gap is in its pairs. Better prices had made the search worse, and we first blamed the temperature.

These changed nothing beyond the noise: a fifth or twice as many roots, the noise in the beam, more picks, the worth of a spare place, the solver's
limit on its work, and roots drawn by the square of their share.

## What a job may spend

We first gave prices and the search a share of their quotas (2d4391b). On 128 nodes `weighted-dense` then filled all 32 cores, at 52 CPU-s a million
updates, and jobs at rest took a second on large cells. Quotas bound bytes, and a vertex with a hundred edges costs far more than its bytes. So work
is now counted in looks at an edge, with a fixed allowance for each cell (b0abee7). That climbs from a load about half as fast.

## Where it stands

Before is c43bc34. After also has the [floods](matching-floods.md) and the faster loops that came meanwhile. Each graph is loaded in 28 jobs, rests for 50
(or 30), and then has 80 jobs of a stream. Times are a thread's, on busy cores, and overstate what the messages of such small cells cost.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 28 --edges-per-update 1000 --jobs 80 --checks 1
```

| graph, edges | jobs to 0.98 | quality in the stream | greedy | bound over the optimum | churn, % | µs an update |
|---|---|---|--:|---|---|---|
| `dense`, 5M | 24 → 11 | 0.997 → 0.999 | | 1.000 → 1.000 | 0.18 → 0.25 | 3.8 → 3.8 |
| the same, 40 jobs as at 150 ms | | 0.982 → **0.986** | | 1.000 → 1.000 | 0.69 → **0.59** | 1.2 → 1.2 |
| `sparse`, 0.5M | 42 → 14 | 0.980 → 0.989 | | 1.005 → 1.002 | 0.10 → 0.11 | 56 → 56 |
| `nested`, 1M | none → 28 | 0.943 → **0.977** | | 1.010 → 1.012 | 0.84 → **1.8** | 32 → 78 |
| `paths`, 0.4M | none → 48 | 0.930 → 0.996 | | 1.003 → 1.007 | 0.16 → 0.17 | 64 → 114 |
| `weighted-dense`, 3M | 31 → 14 | 0.981 → **0.989** | 0.925 | 1.019 → 1.007 | 0.27 → 0.32 | 7.1 → 8.2 |
| `no-geometry`, 1M | 49 → 9 | 0.975 → 0.991 | 0.864 | 1.039 → 1.012 | 0.19 → 0.24 | 22 → 26 |
| `magnitudes`, 2M | 15 → 7 | 0.985 → 0.993 | 0.966 | 1.014 → 1.007 | 0.35 → 0.39 | 6.1 → 7.7 |
| `greedy-trap`, 1M | 20 → 11 | 0.997 → 0.997 | 0.530 | 1.030 → 1.024 | 0.05 → 0.26 | 37 → 71 |
| `tenders`, 1M | 12 → 7 | 0.964 → 0.983 | 0.936 | 1.128 → **1.044** | 0.84 → **1.0** | 12 → 21 |
| `baseball`, 3×3 full cells, 240 updates a job | 6 → 1 | 0.985 → **0.986** | 0.962 | 1.024 → 1.017 | 3.2 → **2.8** | 93 → 83 |
| `rotations`, likewise | 2 → 2 | 0.991 → **0.995** | 0.996 | 1.081 → 1.026 | 0.44 → 0.46 | 279 → 256 |

`wide` at 2M edges on 13×14 cells has 0.972 and a bound of 1.03 forty jobs after its load, and 0.997 and 1.014 after sixty more of a stream.

## Misses, in bold above, and these

- **The largest grid.** `planted` at a hundredth of the size on 16×17 cells, under a stream from the end of its load, goes from 0.86 to 0.983 in 260 jobs.
  Then it creeps, to 0.9875 after 600. At 2d4391b it had 0.990 by then. Four times the price work, four times the search and a hotter start did not move
  it, nor did taking back any change to the search, so **we do not know the cause**. A cell there has one or two invitations a level, where it has a hundred at full size.
- **`weighted-dense` at 50M edges** proved 0.98 in a stream, at 12 µs an update (403e387). That is far over the target for CPU.
- **A repair takes two jobs** if it must displace a pair. So where a job deletes a percent of the pairs, as on `baseball`, about that much is missing.
- **Churn.** A bonus of one or two halvings for a pair cut it by a fifth at most. A narrower search took long jobs from 1.1% to 0.7%, and their quality from 0.996 to 0.988.
- **A load** is no better than it was, and `weighted-giant` still proves only half of its bound at the worst. Seeding prices from the solvers is still untried.
- **After a stream** the prices are already cold, so the bound does not tighten at rest as it does after a load. Heating them then would never end under a trickle of updates.
- **Constants.** Pace and allowance have seventeen, where pace had seven.
