# The auction on graphs that it was not tuned to

> Area: the matching. Status: current. Summary: shorter jobs and coarser steps on hard graphs, and what gathering a sample gains

**The problem.** `dense` had been timed often, and the other families hardly at all. On three nodes with about a core each, 3M edges and 100k updates a second,
`sparse`, `fleets`, `tenders`, `nested` and `windows` had jobs of 200 to 400 ms. They undid 4 to 30 times as many pairs a second as release 0.1.0, and two of them were less fresh.

Counting showed why. For each pair that an update broke, `dense` made 3 evictions, `fleets` 12, `sparse` 14 and `tenders` 16. Most are by loads that will never get a pair,
which go on until the prices around them have risen by a whole weight. Only the quotas limited that work, and those follow a cell's memory and not its time.

Figures are from `study`, one seed each, on a busy machine. The trials' code is in 3f561773, 718e8c31 and f2b9efc9.

## Coarser steps while evictions gain nothing

A stream of one update for 2,000 edges in each exchange starts straight after the load, on 2×2 cells. Each entry has the churn in percent for five exchanges, over exchanges 50 to 200, and
the share of the optimum at exchange 300.

| steps are doubled | `tenders` | `windows` | `fleets` | `weighted-dense` | `nested` |
|---|--:|--:|--:|--:|--:|
| never | 23.7; 0.978 | 6.8; 0.990 | 3.5; 0.990 | 2.0; 0.986 | 11.0; 0.964 |
| up to twice, while an exchange undoes a pair in 300 | 3.1; 0.982 | 2.0; 0.988 | 1.7; 0.994 | 2.4; **0.981** | |
| the same, if that is ten times the gain and three times the share of edges changed | 6.6; 0.979 | 2.7; 0.988 | 2.3; 0.993 | 2.0; 0.986 | 11.1; **0.945** |
| **the same, but twice only with weights and for a pair in 50** | 8.0; 0.980 | 4.0; 0.990 | 3.1; 0.995 | 2.0; 0.986 | 11.9; 0.960 |

It costs `nested` up to 0.004, as its paths are long. With coarse steps at rest too, `windows` ended 0.002 lower, so a rest keeps the fine ones.

## A cap on a job's searches

A cell's searches now undo about 1,024 pairs in a job, and a quarter as many more as it has updates. The rest [take turns](auction-ration.md). Sweeps have the same cap. A long rest lifts it.
Here `study --rate` sizes each batch by the time that the last job took, on two cells with 0.4M to 2.5M edges each. The first two columns have 2 ms an exchange, and the last two 150 ms.

| | longest job in 3 s after the load, ms: no cap | capped | share after 24 s: no cap | capped |
|---|--:|--:|--:|--:|
| `fleets` | 58 | 25 | 0.985 | 0.987 |
| `tenders` | 91 | 43 | 0.961 | 0.961 |
| `weighted-dense` | 103 | 54 | 0.977 | 0.976 |
| `windows` | 44 | 34 | 0.985 | **0.982** |
| `sparse` | 44 | 40 | 0.982 | 0.982 |

On the fast network it lost no quality, as shorter jobs are more jobs. On the slow one a cap of 512 lost another 0.002 on two graphs. The leader knows which network it has,
but a result may not depend on timing, so one figure must serve both. A rest of `sparse` with 4M edges in one cell now takes 28 jobs to 0.98, and not 10. It ends at the same 0.9999.

## Lookups that find nothing

On `wide` a vertex has edges in two or three cells of its line, but all fourteen look it up for every call. Such a miss searched the index twice, behind three branches.
Since c664f70f one pass without branches picks the ids that may be there. That commit also skips the topics that nobody sent, sizes the judges' index once, and lets short messages double.
Together, with the same results, steps took 17% less CPU on `wide`, 13% on `sparse` and 24% on `dense`, in two runs of each. The four were not timed apart.

One record in eight ends in the next cache line. Fetching that too took 3% off a real worker's whole CPU.

What is left of `wide` is 5 to 12 µs an update in each replica, and no stage has over a quarter of it. An update there causes about one call, where on `dense` it causes a fifth of one.

## On real processes

    roundhouse bench FAMILY --edges 3M --nodes 3 --memory 1GiB --rate 100k --duration 8s --settle 4s --quality-samples 0

One run each of the dev profile, with all three changes. On the busy machine each node got about one core for its cells. Every answer was correct.

| before; after | freshness p99, ms | pair wait p99 | pairs undone in a second, % |
|---|--:|--:|--:|
| `fleets` | 772; 546 | 1,180; 843 | 24; 27 |
| `nested` | 714; 573 | 950; 692 | 36; 41 |
| `sparse` | 845; 672 | 1,340; 1,069 | 10; 11 |
| `tenders` | 603; 380 | 1,842; 956 | 71; 85 |
| `windows` | 646; 301 | 817; 408 | 27; 26 |
| `weighted-dense` | 79; 117 | 130; 162 | 23; 22 |

**The churn did not fall there.** These runs end before the prices have settled, and faster cells get through more of that work in a second.

## What did not help

| change | result |
|---|---|
| The ration by updates alone, also with weights or a wide gap | `weighted-dense` lost 0.016 for a sixth less churn, and `tenders` 0.04. The churn of `fleets` did not move |
| Two sweeps for eight, or none | up to 45% less CPU on `sparse`, for 0.001 to 0.002 of quality. Nothing on `wide` |
| Four or sixteen times the sweeps at rest | slower to 0.98: they fill the quota of calls |
| Up to 32 times the luck for new loads, so that identical ones spread | the loads of `tenders` that wait for a fourth result went from 6.2% to 4.6% at best |
| New loads prefer a spare place by sixteen more steps | those of `dense` that wait for a third went from 25% to 23%. The p99 needs 3% |
| An evicted load bids at once within two steps of its price, not half of one | twice the churn. Stricter than today changed nothing |
| A quarter of the judges' slack for evictions | 7% less churn, and a few more waits for a fourth result |
| Raising a fleet in place of its loads | the bound of `fleets` went from 1.11 to 1.03, but its late churn from 0.7% to 5.9% |
| No repair in the middle of a bulk load (9489c87b) | 2 exchanges a batch for 5, but the loader's last result had 0.73 to 0.84 for 0.92 to 0.97 |

**A wrong guess.** I took the churn of `fleets` for a war that feeds itself. Under a trickle of updates it falls to 0.02%, so it follows the updates, at a high price for each.

## What gathering a sample gains

With one edge in a bid in place of four, a column can play only one phase for each load in an exchange. These are 5M edges on 7×7 cells, with two seeds, as at 150 ms an exchange.

| | `dense`: one edge | four | `weighted-dense`: one | four |
|---|--:|--:|--:|--:|
| jobs from a load to 0.98 | 21, 27 | 18, 23 | 31, 33 | 30, 33 |
| share after 100 jobs | 0.9963, 0.9964 | 0.9999, 0.9997 | 0.9970, 0.9974 | 0.9974, 0.9975 |
| in the stream | 0.9911, 0.9895 | 0.9919, 0.9911 | 0.9801, 0.9790 | 0.9809, 0.9799 |
| its churn, % | 1.5, 1.9 | 1.2, 1.6 | 2.9, 2.9 | 3.0, 3.0 |
| waits for a fourth result during the load, % | 0.2, 0.3 | 0.0, 0.0 | 3.3, 2.8 | 0.2, 0.1 |

So the sample gains a little. Most of the freshness comes from publishing after every two exchanges, which needs no sample.

## After a storm of every pair

On the same `dense`, the results that follow have exactly 0.51, 0.64, 0.83, 0.87, 0.89 and 0.91 of the maximum, and the eleventh has 0.95. **So 0.90 after 2 s and 0.95 after 4 s are missed**
at full size, where those jobs take 0.4 to 0.7 s. An eviction needs three exchanges, so 2 s allow a search four steps even with no work at all.
