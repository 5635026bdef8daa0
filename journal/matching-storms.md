# Storms: let every free vertex choose its solver

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: weighing, bidding and hosting when a gather cannot carry enough

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

With the [diagonal](matching-diagonal.md), `bench storm` had a quality of 0.91 to 0.93 and a gap of 2.0 s, and small grids took up
to 22 exchanges.

"Study" is the engine in one process, where quality and exchanges are deterministic. This is the benchmark's cycle at a tenth of the
size: of each 16 jobs, one deletes all pairs, one a fifth, and two a few.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 10 \
    --jobs 16 --checks 4 --edges-per-update 125 --storm-every 4 --trace
```

"Model" is a throwaway sequential simulation on the same graphs with seven solvers, which is not in the repository.

## Where the pairs were lost

- **In the storm's own job.** It ended at 0.954, and the search spent 0.8% of churn a result only to stay there. What a job finds before
  it publishes costs no churn, so that is the place to gain.
- **Storms wear the graph down.** They delete the very edges that scarce vertices need, and the stream puts back ordinary ones. Four
  cycles took that 0.954 to 0.924, though the maximum hardly moved. We had only ever measured the first storm.
- **Prices go stale** for the same reason, and they are for the whole graph. After a partial storm only the edges between free
  vertices count.

## One pass, in which all choose

The diagonal first matched each vertex in a solver that chance gave it, and only the rest could choose. Now (**9e10a64**) every
free load goes to the column where its edges are worth most, and the cells find that column by bidding. A host keeps no ids, so it
holds 70,000 loads with about five edges each. It undoes no pair, and the pairs are spread over all cells.

| model, fresh graph | all pairs deleted | a fifth |
|---|--:|--:|
| the best that is possible without undoing a pair | 1.000 | 0.991 |
| 2, 3, **4**, **6** and 16 edges a load | 0.889, 0.958, 0.976, 0.981, 0.983 | 0.960, 0.968, 0.971, 0.972, 0.973 |
| 4 edges, with 2 solvers and with 13 | 1.000, 0.950 | 0.984, 0.964 |
| 4 edges, with 1, 4 and 10 phases | 0.871, 0.972, 0.975 | 0.959, 0.971, 0.971 |
| 4 edges, and the column drawn by lot, by the cube of its worth | 0.963 | 0.970 |

So a line has a second host only when a load could bring under three edges. That left about one exchange to spend.

| model, after three storms, from 0.975 | more exchanges | all pairs | a fifth, scattered |
|---|--:|--:|--:|
| one pass | 0 | 0.949 | 0.941 |
| correct both prices for the deleted edge | 0 | 0.957 | 0.942 |
| **weigh the free carriers afresh, on the residual edges** | 1 | 0.960 | 0.950 |
| the same, overshooting by half as the sweeps do | 1 | 0.957 | 0.947 |
| the loads first, then the carriers | 2 | 0.962 | 0.952 |
| a second pass, for those still free | 4 | 0.953 | 0.947 |
| a second pass by rows, which may undo the first's pairs | 4 | 0.962 | 0.948 |
| hosts take old pairs too, and undo up to one or two a path | 0 | | 0.950 or 0.956, at 1% or 2% of churn |
| the best that is possible without undoing a pair | | 1.000 | 0.960 |

We had expected the second pass to win, and built the plain one first. One exchange of weighing does as much as its four. Without
prices, as in a load, weighing takes 0.68 to 0.89. Spare partners, kept ready ahead of a storm, would double the search, and we
did not build them.

| study: all pairs deleted, in each of four cycles | seed 1 | worst result, seeds 1 to 3 | churn a result |
|---|---|--:|--:|
| diagonal, 499b04a | 0.954, 0.942, 0.935, 0.924 | 0.910–0.913 | 0.79–0.96% |
| bids alone, in five exchanges (seed 1 only) | 0.988, 0.959, 0.939, 0.919 | 0.914 | 0.41–0.86% |
| weighing too, in six | 0.991, 0.977, 0.965, 0.954 | 0.934, 0.948 (seeds 1, 2) | 0.34–0.67% |
| **baf6b90**, with the newer search | 0.991, 0.979, 0.968, 0.961 | 0.939–0.946 | 0.35–0.56% |

No use: twice the memory (0.001), other shares of luck or other orders of edges (0.002), ranks in place of worths as bids (the
same, so they went).

## Never more than ten rounds

We ran eight graphs on seven grids at a tenth of the size, with three storms in a row that each stand for 500,000 pairs. For example:

```sh
cargo run --release -p roundhouse-matching --example study -- half --edges 480000 --grid 2x2 --cell-mib 5 \
    --load-jobs 10 --jobs 1 --checks 3 --edges-per-update 100000000 --storm 52000
```

The others are `dense` (1.5M edges), `wide` (200,000), `nested` (900,000), `paths` (112,000), `layers` (430,000), `stars`
(280,000) and `scattered` (190,000). One node and three have `--cell-mib 3`. Most of these storms delete every pair, and the
quality is that of the storm's own result.

| grid (nodes) | 499b04a: most exchanges | quality | baf6b90: most exchanges | quality |
|---|--:|--:|--:|--:|
| 1×1 (1) | | 0.48–0.78 | | 0.91–1.00 |
| 1×3 (3) | 22 | 0.48–0.77 | **18** | 0.54–0.98 |
| 1×3, the equal of 200,000 pairs | 16 | 0.48–0.97 | 9 | 0.77–1.00 |
| 2×2 (9) | 11 | 0.48–0.98 | 9 | 0.57–1.00 |
| 2×3 (16) | 9 | 0.61–0.93 | 8 | 0.76–1.00 |
| 4×6 | 9 | 0.79–0.95 | 7 | 0.84–1.00 |
| 7×7 (128) | 9 | 0.83–1.00 | 6 | 0.83–1.00 |
| 12×12 | 9 | 0.77–1.00 | 8 | 0.73–1.00 |

The long jobs had four causes.

- **New pairs had one exchange to be announced**, and what did not fit took a whole pass. Now they wait with their owners, and
  take as many exchanges as the hosts say.
- **The first of equal choosers always won**, which was the one from the first cell of the line. On stars that cell came to own
  most pairs, and the next storm's news left through it alone. Solvers now take choosers in a scrambled order, and drains are
  counted from the fullest cell.
- **Farewells shared the news' exchanges**, and filled the inboxes. They now wait.
- **A storm that lowers the maximum** leaves the old bound too high. On sparse graphs the cells now count covers while they bid.

## Where the time goes

In the study at 50M edges, deleting all pairs costs a cell 80 ms of CPU: 22 for the news and weighing, 13 to bid, 18 to visit and
13 to hear the new pairs. A host takes 55 ms. On one machine 98 copies share 32 cores, so that comes to 0.3 s at best, on top of
0.9 s for the six exchanges, the sockets and the views. We guessed that looking up the neighbours' records was most of it, and
copied the weights into a byte each. That gained 5%, and we dropped it.

On a cluster, with the machine busy (load average 40 to 55), such a job took 1.8 s, against 0.7 to 1.1 s for the others. The two
steps that hear news took longest, 75 to 170 ms in the median copy, since they also write the views. A host took 55 to 90 ms.

## On a cluster

An otherwise idle 32-core machine that also ran the generator. All answers were correct, and quality is the lowest of four samples.

    roundhouse bench storm --round-delay 150ms --edges 50M --nodes 128 --rate 500k --settle 22s --quality-samples 3 --duration 29s --seed N

| commit | run | rounds, median / most | longest gap | longest wait | quality | churn |
|---|---|--:|--:|--:|--:|--:|
| baf6b90 | seed 31 | 6 / 7 | 1.88 s | 3.89 s | 0.946 | 0.75% |
| baf6b90 | seed 32 | 5 / 7 | 1.75 s | 3.90 s | 0.969 | 0.32% |
| baf6b90 | seed 41, `--hub both --fault kill --victim worker --duration 30s` | 5 / 7 | 1.88 s | 3.83 s | 0.966 | 0.70% |
| 3f63918 | seed 31, `--settle 25s`, on another machine, which was *busy* | 5 / 7 | 1.81 s | 3.41 s | 0.957 | 0.50% |

The first run had not reached 0.98 when its stream began. In it and in the third, one result undid over 6% of the pairs.

## Misses

- **Three nodes are one row**, and took up to 19 rounds for 500,000 pairs. [matching-small-grids](matching-small-grids.md) has
  since mended that, and [matching-storm-quality](matching-storm-quality.md) takes up the rest.
- **The result of a scattered storm of a fifth is 2.5 points lower than the one before**, of which 1.5 cannot be had without
  churn. From the second cycle on that is 0.94 to 0.955, for one to three results. Hosts that take old pairs are the next thing to
  build.
- Over nine cycles the worn graph levels off: 0.95 after all pairs are deleted, 0.96 between storms, and churn rises to 1%.
- When a trap or a sparse graph loses all its pairs, the storm's own result is mostly 0.83 to 0.95, and the search does the rest.
- Storms that keep coming leave it no time for that on `nested`. With 3M edges on 12×12, and 52,000 pairs deleted in every fourth
  job, it stayed at 0.88 to 0.90 (b3e4a7d). `wide` held 0.96 to 0.98 under the same storms.
