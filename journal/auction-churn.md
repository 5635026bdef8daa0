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

## With weights, on the markets

Three more attempts went through [the gate](market-gate.md), with 300,000 edges and its usual switch cost. None was kept, as each lost 0.003 or more on some family. Their code is in 202903eb.
On `planted`, moves to free carriers were two fifths of all that was undone, so all three make such moves rarer.

Entries are the quality and the churn in percent a second, each the worst of seeds 11 to 13. The settings were chosen on seed 1.

| family, and delay in ms | as it is | a carrier lures at its second call | at its fourth | a lured load must gain a step more |
|---|--:|--:|--:|--:|
| rush, 0 | 0.9870; 7.2 | 0.9864; 6.6 | 0.9867; 5.3 | 0.9860; 6.9 |
| freight, 0 | 0.9865; 10.6 | 0.9871; 7.7 | 0.9857; 6.4 | 0.9856; 10.3 |
| freight, 150 | 0.9745; 5.9 | 0.9759; 5.2 | **0.9702**; 4.9 | 0.9722; 5.3 |
| highways, 0 | 0.9893; 22.3 | 0.9885; 17.4 | 0.9873; 14.4 | 0.9885; 17.3 |
| bookings, 150 | 0.9715; 4.8 | 0.9715; 3.9 | 0.9715; 3.4 | 0.9711; 4.8 |
| fleets, 0 | 0.9853; 17.6 | 0.9856; 19.5 | 0.9844; 18.7 | 0.9844; 15.1 |
| `no-geometry`, 150 | 0.9449; 13.9 | **0.9419**; 12.7 | 0.9422; 12.1 | 0.9462; 13.7 |
| `weighted-dense`, 150 | 0.9411; 12.8 | 0.9422; 12.4 | 0.9422; 11.7 | **0.9358**; 14.0 |

The first came nearest. In the means of four further seeds it took 2% to 24% off the markets' churn, and lost at most 0.0028 there. But `no-geometry` lost 0.0031 again, and without a switch cost `weighted-dense` lost 0.004.
With costs, luring at the sixth call took the churn of `market-shortage` from 28% to 18%, and 0.005 off its quality.

## A rise that was not the method's

With faults, `bench dense` on 128 nodes once had 9% more churn than release 0.3.0. But `study dense` with 5M edges on 7×7 cells gives the same churn at both commits to the last digit, on three seeds and at two rates.
What is left is the pace of jobs and the faults' timing. Two seeds of that stream differ by 75%.
