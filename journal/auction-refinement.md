# Finer prices for large graphs with weights

> Area: the matching. Status: current. Summary: where the slack of the auction's bound lies, and proving 0.99 of a large graph for 0.96

**The problem.** At 1.2 billion priced edges the pairs had over 0.99 of the optimum, but only 0.96 of their own bound. The target is to prove 0.98.

Figures are from `study` on `planted --weighted --uneven`, one run each. Smaller graphs had their cells' [effort](auction-effort.md) scaled down with them.
Churn is the share of the pairs that are undone in five exchanges. The trials' code, with its knobs and the sums below, is in 77f5666f and 4cc0d7b5.

## Where the slack lies

At 3M edges on 6×6 cells the study had the same shares, 0.994 and 0.958. The bound less the weight was made of these parts:

| part | percent of the weight |
|---|--:|
| the step that a pair's load has overpaid, which is a 32nd | 3.1 |
| loads' prices that have gone stale since | 0.65 |
| raises of carriers; of loads | 0.45; 0.02 |
| prices of free carriers | 0.11 |
| prices of free loads, those in the middle of a bid included | 0.07 |

Rounding is at most a thousandth of the raises. So it is the step, and no other sum over the same prices would remove it: each load does have an edge that is a step better.

## What was chosen

All of this needs weights on their usual scale, a stream, and over 32,768 pairs in a cell. Any other graph has the same results as before.

- **The step shrinks to a third of the gap,** down to 10/32 of its usual size. It is never less than the share of the pairs that a job's searches may undo.
- **A load that bids afresh for its own pair overpays less:** nothing at the finest step, and a quarter of a step while the graph is being loaded.
- **Four rules pay for the longer searches.** A spare place keeps its old lead, a free carrier waits up to six calls before it lures a load, and an eviction has five sweeps for eight.
  Searches get a quarter of their effort under a gap of 1/80, and an eighth under 1/128.

These runs have 40M edges of degree 60 on 2×2 cells, a load of 400 jobs and then a stream of 2,400 exchanges. The effort is as small a share of a cell's pairs as at the full size.

| | before | after |
|---|--:|--:|
| proved: after the load; 300 exchanges later; at the end | 0.951; 0.963; 0.955 | 0.966; 0.983; 0.990 |
| share of the optimum at those times | 0.9843; 0.9942; 0.9963 | 0.9846; 0.9942; 0.9974 |
| churn, %: the whole stream; its last 300 exchanges | 0.35; 0.22 | 0.37; 0.29 |
| the stream's steps, µs an update | 21.9 | 21.8 |
| the load's steps, µs an update | 2.4 | **2.7** |
| the rest that follows: jobs; CPU-s; proved | 28; 1; 0.955 | **222; 20**; 0.994 |

With the effort that those cells really have, the end had 0.992 against 0.953, and a churn of **0.27% against 0.20%**. On 6×6 cells with 14M edges, another seed and no eighth, it had 0.989 against 0.963, and 0.31% against 0.44%.

## What each change gains

Each row is against the one above, at 3M edges on 3×3 cells.

| change | proved | churn, % |
|---|--:|--:|
| none | 0.960 | 0.57 |
| a step of a quarter | 0.985 | 0.89 |
| the step follows the gap, and a spare place keeps its lead | 0.986 | 0.82 |
| patient carriers | 0.987 | 0.68 |
| half of the sweeps, for 14% fewer bytes | 0.987 | 0.68 |

At 2M edges, sweeps that do not overpay took 0.983 to 0.990, and the churn from 0.37% to 0.46%. An eighth of the searches' effort under a gap of 1/64 then left 0.985 and 0.29%.

## What failed

**A wrong guess.** The first version only shrank the step after the load, and proved 0.987 on every small graph. At 40M edges it stuck at 0.971.
Small graphs have few regions, and their prices were still rising when the stream began, which wipes out what was overpaid. In the large one they had reached the level at which loads give up, and sweeps only lift them.

| at 24M edges, sweeps during the load overpay by | proved after 1,600 exchanges | the load's bytes |
|---|--:|--:|
| a step | 0.975 | 1 |
| a step, and later sweeps may lower prices | 0.984, after up to twice the churn for 800 exchanges | 1 |
| half of one | 0.985 | 1.09 |
| nothing | 0.992 | 1.20 |

So a graph that was loaded by an older release, or has long had a busy stream, may stay near 0.975. Letting prices fall would mend that, but it raised the lasting churn by half on a smaller graph.

**Finer steps on all graphs.** They prove more everywhere, but where no cap holds the searches back they undo more. These have 300,000 edges, of which 1% change in a second, and no delay.

| usual steps; finer | proved | share of the optimum | churn, % a second |
|---|--:|--:|--:|
| `weighted-dense` | 0.952; 0.972 | 0.991; 0.993 | 8.5; 12.2 |
| `weighted-giant` | 0.961; 0.977 | 0.993; 0.994 | 4.7; 7.1 |
| `weighted-sparse` | 0.966; 0.984 | 0.997; 0.997 | 5.2; 7.6 |
| `windows` | 0.958; 0.977 | 0.989; 0.993 | 7.9; 15.6 |

**So `weighted-dense` at 50M edges and 500,000 updates a second keeps its 0.92 to 0.955.** With their effort scaled down, it and `windows` gained only 0.01 from the finer step, for a fifth more churn. They were not run with the later rules.

| change | result |
|---|---|
| Sweeps of carriers lower a price by up to eight steps, to half a step over the best rival | 0.959, and three times the churn |
| Calls for new edges go by the finer step too | nothing measurable |
| More sweeps than evictions pay for | nothing, as the effort caps them |
