# Costs, and a switch cost

> Area: the matching. Status: current. Summary: minimising costs, solving on a selection of the edges, and the switch cost

**A graph with costs stores `K − cost` as an edge's weight, and always has the auction. One that is too large to be gathered is solved on a selection of its edges.**

## Where a cost becomes a weight

At the gateway, in `Rules::weight`, beside decimals. The log, checkpoints, moves and the auction know only weights. The one exception is the digest,
for which a cell takes the weight from K again. The commands, connectors and backups use the same rules, and turn weights back as they write a body.

## The problem that was left

With [steps that follow the costs](auction-scale.md), `city` at 250,000 edges on three nodes of 64 MiB still rested at 1.28 times the best mean cost. A cell there gathers
65,000 edges at most. While the cars are loaded they are scarce, so prices climb to the top. Only moves set off the sweeps that lower them, and at rest the moves die out.

## What was tried

`study`, 250,000 edges, seed 1. Each figure is the mean cost over the best's, on 1×1 and 1×3 cells of 44 MiB and on 3×3 of 12 MiB. Each row is one change by itself.

| change | `city` at rest | `city-short` at rest | kept |
|---|---|---|---|
| none | 1.28, 1.24, 1.23 | 1.02, 1.08, 1.07 | |
| Every called load may lower its carrier's price | 1.14, 1.27, 1.20 | 1.05, 1.10, 1.10 | no |
| The same, only while steps are doubled | 1.18, 1.00, 1.21 | 1.05, 1.09, 1.12 | no |
| All edges count as narrow | 1.16, 1.26, 1.01 | 1.05, 1.12, 1.11 | no |
| Prices fall to zero at every new scale, if cars are to spare | 1.13, 1.24, 1.23, and it hardly rests | | no |
| Prices fall to zero once, when cars pass the loads by 12% | 1.11, 1.14, 1.01 | | no |
| The same at 3% | 1.11, 1.01, 1.00 | | yes |
| Solving each load's best edges at the present prices, again and again | 1.000, 1.000, too small | 1.000, 1.000, too small | yes |

A stream that follows the load with no rest stayed at 1.30 on one cell. Solving also while steps are doubled, after a quarter of the edges have changed, gives 1.03, and later 1.00.

**A wrong guess.** I took an exact solution's prices to be good for the auction. In a city with a crowded centre and too few cars they differ by far more than the shrunken scale
holds, and the auction tore each solution up: 9,341 pairs of 10,000. So a stream is solved by the scale's own values. A rest gives the scale up, as the next selection needs true prices.
A selection of four edges a load harmed a stream even so, which therefore needs six. A rest needs four: after passes with three, a small `city-short` went back into its stream at 1.075.

With a small K the scale was not shrunk, and the step was a 32nd of K. At K = 300 that left 1.04. The steps of a graph with costs now follow them at any K.

## Against SciPy

Three nodes, 10,000 cars, about 257,000 edges, a crowded centre, and a tenth of the cars moving each second. The default K. One run each.

| cars to a load | memory | after the load | moving, three samples | at rest again |
|--:|--:|--:|--:|--:|
| 1.25 | 64 MiB | 1.000 | 1.003 to 1.013 | 1.000 |
| 0.8 | 128 MiB | 1.000 | 1.002 to 1.004 | 1.000 |
| 0.8 | 64 MiB | **1.034**, 12 pairs fewer | 1.019 to **1.069** | 1.003 |

The other rests had as many pairs as SciPy. A moving city has 7 to 50 fewer, which are loads on their way. All samples beat greedy, unmatched loads counted.
The last row misses its targets of 1% and 4%: a cell has room for only four of a load's twenty edges.

These figures are from before a job showed its first wins in its own result. Since then the first row is the same, the others were not measured again,
and a city of 20,000 edges that is too large for a selection rested at 1.08, where it had under 1.04 (`prices_come_down_…`). With [a greater lead for spare places](auction-churn.md) that test passes again, which may be luck.

## The switch cost

The exact solver gives a published pair S less one part in a million, so a small graph undoes pairs only for S each. The auction takes S off what an eviction or a move is worth,
and stops lowering the prices of full carriers. A job that is not proved by its fourth cut ignores S.

| S, where the mean cost is about 40 | 1×3 of 44 MiB: cost, churn | 3×3 of 12 MiB: cost, churn |
|--:|--:|--:|
| 0 | 1.003, 1.8% | 1.003, 1.9% |
| 5 | 1.016, 1.2% | 1.046, 2.2% |
| 20 | 1.080, 0.5% | 1.119, 2.1% |

So where no solver helps, S has not yet lowered the churn 300 exchanges after a load: prices that are still settling undo pairs by chains of evictions, each of which pays S only by estimates.

The test `a_city_of_which_no_selection_fits_one_cell_…` shows what remains of this among [the known issues](../docs/known-issues.md).
