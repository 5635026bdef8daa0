# Fewer pairs undone by the auction

> Area: the matching. Status: current. Summary: undoing fewer pairs, and what that costs in quality

**The problem.** On `dense` the auction undid nearly twice as many pairs as the sampled method, and sank to 0.983 in ten minutes.
A free load walks by evictions until it meets a free carrier, and a free carrier walks by luring loads. Every step of either undoes a pair.

Figures are from `study --auction --edges-per-update 667`, one seed. Churn is the share of the pairs that are undone in five exchanges.
The trials' code is in commits 47596730 and 97f8e7e8.

## What was tried

`dense` with 2M edges on 7×7 cells, over exchanges 150 to 300. Each row is against the first.

| change | quality | churn |
|---|--:|--:|
| none | 0.9899 | 2.38% |
| Hints: a free carrier marks the carriers of its best suitors as cheap, so that a walk looks one step ahead | 0.9881 | 2.64% |
| A spare place counts as two steps cheaper | 0.9895 | 2.16% |
| The same, and a carrier lures only at its fourth call | 0.9903 | 1.77% |
| The same with weak hints | 0.9903 | 1.76% |
| A spare place leads by three steps, and no carrier lures | 0.9904 | 1.60% |
| A lead of five steps, or nine; luring at the fifth call | 0.9898; 0.9891 | 1.81%; 1.88% |

I expected hints to shorten the walks to one step. They did nothing, and I did not find out why.

Without luring nothing lowers prices, and in a long run they all reach the top, where loads give up. These are over exchanges 1,000 to 3,000, with 500,000 edges on 4×4 cells:

| | quality | churn |
|---|--:|--:|
| the sampled method | 0.9970 | 1.49% |
| the auction as it was | 0.9857 | 2.31% |
| a lead of three, and no luring | 0.9815 | 1.20% |
| the same, and a carrier that waits has four others swept | 0.9848 | 1.44% |
| the same, and sweeps lift by half a step | 0.9865 | 1.80% |
| luring at the sixth call | 0.9851 | 1.44% |
| **the same, with a step of 1/51 for 1/32, and a quarter of the luck** | 0.9888 | 1.86% |
| the same with a step of 1/64 | 0.9892 | 2.07% |

All of these lie near one line: 0.004 of quality costs 0.6% of churn. The sampled method is far above it, as its solver searches without undoing anything.
The auction's bound is within 0.4% of the optimum here, so its prices are good, and it is the search that it lacks.

With weights, luring later only lost quality (`no-geometry` 0.979 to 0.975), so there it is as it was. A lead of two steps gained 0.001 to 0.002 on each of five families, with 3% to 13% less churn.

## Cache misses

Three quarters of the time in `cover_edges` was two loads: the links, and the neighbours' records. Fetching those for sixteen vertices at once, wherever the auction walks edges,
took 12% off the CPU of a stream with storms and 17% to 27% off a rest, with the same results.
