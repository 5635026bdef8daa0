# Short jobs for wide graphs, hubs and large cells

> Area: the matching. Status: current. Summary: skimming hubs, capping a large cell's effort, and work that a wide graph does not need

**Problem.** `wide-delay` had a freshness p99 of over 3 s, and 2 billion edges 0.6 s, or 1.3 s after a rest. The stopwatch showed what the slow jobs were made of.

| run | what it showed |
|---|---|
| `wide-delay`, on a busy machine | While the hub arrived, jobs took five exchanges and not two. As it left, its line's steps took 70 ms against 20, in three jobs. Otherwise the cores were the limit. Pages never waited a round each |
| 2 billion edges | Steps took 35 ms a job, and 11 near the bound. In the hub's column their 95th percentile was 33 to 41 ms, against 14 elsewhere. Without updates they grew to 240 ms |

All changes go by format 18. Figures are CPU time in one process on a busy machine, one run each, in which a tenth is noise. Counts and shares are exact.

## What was chosen

| change | its own gain | its cost |
|---|---|---|
| **A stream [skims](../crates/measures/matching/src/auction/hubs.rs) a hub.** It chooses among eight leaves of its links, unless it is free and finds no spare place there. Its raise is the heaviest weight | A cell of 30M priced edges with a hub of 830,000: 26 to 15 ms a job, with the same share to four places. Nothing measurable in the mean on `wide` | A hub's one pair may not be its best. The bound is one edge higher for each cell of a hub, and never by more than a 256th |
| **A large cell's fixed effort is 1,024 × 6M / its edges,** and in a rest at most eight times that | The same cell: 37 to 26 ms. In a rest, 100 to 140 ms and rising became 32, with the skimming | See below |
| **No sweeps in a stream without weights,** under six edges a pair. Falling prices are passed on there anyway | `wide`: half of the calls, 28% of the bytes and 14% of the CPU. The proved share rose from 0.9839 to 0.9850 | `sparse` lost 0.0001 |
| **A job's first step may send twice the joins,** as it has no answers to send | A hub may arrive twice as fast before a job takes further exchanges | None in memory: the next step's joins make way for the answers |
| **Gaps stay** while a job's inserts would fill them, up to a 128th of the slots, or while far more are about to come | The last step of `wide` went from 180 to 110 ms, with the sweeps' part in that | A full cluster gets that room back with its next job that inserts nothing |

## Effort for each second

Shorter jobs are more jobs. These have 30M priced edges in one cell, 30 jobs after a load. A job counts as 15 ms and 2.3 times its steps, as on twelve machines. The stream has 25,000 updates a second.

| proved after | 8 s | 24 s | 48 s | steps, ms a job |
|---|--:|--:|--:|--:|
| a stream, before | 0.9490 | 0.9497 | 0.9516 | 49 |
| with all of this and [the cheaper misses](auction-misses.md) | 0.9493 | 0.9513 | 0.9536 | 12 |
| a rest, in format 17 | 0.9537 | 0.9608 | | 139 |
| capped at four times, and without skimming | 0.9515 | 0.9568 | | 18 |
| **at eight times, and skimming while the gap is over a 128th** | 0.9543 | 0.9596 | 0.9663 | 32 |

A grid rests after 24 jobs without progress. Capped jobs do less, so up to eight of them count as one.

## On real nodes

**The storms gained nothing.** These are release builds on 32 quiet cores, in turns, of afe359b5 alone and with only these changes, [the cheaper misses](auction-misses.md) and [the intake's](intake.md#storms-on-a-slow-network). Every result was correct.

    roundhouse bench planted --degree 25 --edges 50M --nodes 128 --rate 500k --duration 17s --settle 5s --quality-samples 0 --round-delay 150ms --seed 23 --storm-every 5s --storm-pairs 400k

| | before | after |
|---|--:|--:|
| freshness p99, ms | 1,902; 1,758; 1,790 | 1,839; 1,649; 1,799 |
| a receipt's p99, ms | 422; 380; 446 | 388; 302; 308 |
| CPU-s for a million updates | 33.2; 31.7; 32.3 | 32.0; 31.9; 32.5 |
| median proved share | 0.949; 0.955; 0.951 | 0.950; 0.956; 0.951 |
| the load, s | 38.2; 37.6; 38.3 | **40.4; 38.5; 39.5** |

In one process the same storm had taken 23% less CPU. Why that is lost with all cores busy is not known. The memory that they share is a guess, as better hints fetch no fewer lines.

`wide` was run only at a twelfth of its size, once each, on four busy cores and with other changes of the runtime. Its steps took 10.2 CPU-s for 13.3, but all CPU was the same, and the p99 was 1.26 s for 1.06.
The median proved share was 0.986 for 0.987. **So nothing shows yet that `wide-delay` meets its target.** Cells of 55M edges were not run either.

## What did not help

| change | result |
|---|---|
| No sweeps on any graph | 0.001 off `dense` and `planted`, and 0.006 off `weighted-dense` |
| No sweeps on sparse graphs with weights | `weighted-sparse` proved 0.005 more for a quarter less CPU, but had 0.0008 less weight. Not taken |
| Fewer sweeps while a storm is repaired | 5% less CPU, for 0.001 of the share. `fleets` lost 0.015 |
| Not passing falls of prices on | 30% less CPU on `wide`, whose share then sank to 0.969 |
| A tenth of the review of raises | 8% less CPU, for 0.006 |

## What stands in the way

A storm of 400,000 pairs on 50M edges of degree 25 still costs each of 98 replicas 80 ms, and the next job 55. On 32 shared cores an update waits for both, and for 0.9 s of rounds.
A lower quota of calls would shorten those jobs, but put the repair off, whose targets are missed too.

Without weights, a free carrier beside a hub that has a pair may wait for over 60 jobs of a thin stream, although the hub's move would gain a pair. That is [the ration](auction-ration.md), and the same in format 17.

The effort that updates earn is as before, so a load's last jobs are as long as [the intake](intake.md) allows, and the first updates after it wait for them.
