# Results through a second fault, a planned stop and a slow node

> Area: faults of workers. Status: current. Summary: results through a second fault, a planned stop, a slow disk and a starved worker

**Problem.** A stress test of 5c9c6afd found no wrong answer, but four ordinary faults stopped results for far over 2 s. The simulation had missed them
all, as it asked only that a cluster heal within two minutes. One was [a plain bug](bugs/second-restart-stalls-a-replay.md). The options that lost below
were weighed on paper.

## A leader with a slow disk

Followers can commit without their leader's disk, but only until its buffer of unwritten entries is full. With syncs of 5 s, writes then waited for up to 10 s,
for as long as the fault lasted.

| option | outcome |
|---|---|
| A larger buffer | It only puts the wait off, and takes memory from the graphs. |
| Count a sync of 1 s as hung, and leave the log | A machine whose one disk stalls would lose all its voters at once. |
| openraft's own transfer | The leader takes no more writes if its successor then fails. |
| **Hold proposals back, and tell a follower to campaign** | Chosen. It is an ordinary election, and the leader goes on if it fails. It happens only if a majority has written three times as fast, so the lead stays put when all disks are slow. |

## A planned stop

Every stop was a crash: 0.7 s to notice it, or an election, and then a replay while all waited.

| option | outcome |
|---|---|
| Drain the node | That also copies its checkpoints, and is not undone by a restart. |
| Only tell the leader, to save the 0.7 s | All still wait for the replay. |
| **Add a copy of each cell that has no other, and stop once it has caught up** | Chosen. The moves are those of a lost node, so there is no new way to recover. It is not in the log: the node repeats its question until the leader says yes. |

The chart's readiness probe failed on all gateways when the quorum was lost, which also took away the stale reads. It now asks `/readyz`, which never goes back.

## A starved worker without a twin

Its peers wait for it, so it is never behind, and the rule for stragglers never saw it.

| option | outcome |
|---|---|
| Blame the cell whose letters come last | The cell with a hub always does, and would be as slow on any node. |
| Blame late heartbeats | A quota's pauses are shorter than the time between two. |
| **Each node measures the time in which it wanted to run, less the CPU time that it got** | Chosen. The leader benches a node that is denied three quarters for 4 s, while jobs are slow and most of its peers are denied under a quarter. |

A copy whose work had panicked waits for ever, and at first that counted as wanting to run. Its node was benched, and drains never ended.

## Measured

Real processes under load, in the test profile, on six shared cores of a 32-core machine whose load average was 50 to 190. So the times are upper bounds.
Those of 5c9c6afd are the stress test's, and were not taken side by side. The benchmark checked every answer in its rows.

| fault | 5c9c6afd | now, each run | target |
|---|---|---|---|
| two of five workers restart 0.3 s apart, 1.5M edges: gap, s | 7 to 36 | 1.6 to 2.3, twice; 0.7 to 4.2 beside a compiler | 2 |
| the leader's syncs take 5 s: longest write in 130 s, s | 10 | 1.45 | 3 |
| a worker of five runs a twentieth of the time: median delay after a minute, s | 2.3 | 0.08 | |
| `bench dense --edges 600k --rate 30k --fault stop`, three and five nodes: gap, s | | 0.18, 0.12, 0.25, 0.13 | 0.5 |
| the same with `--fault kill` | | 1.20, 1.13, 0.94, 0.85 | 2 |
| `bench planted --edges 20M --rate 50k --nodes 3 --memory 1GiB --fault stop`: gap, s | | **1.19, 1.13**, 0.19 | 0.5 |
| a rolling restart at that size, which kills each node 2 s after SIGTERM: gap, s | 9 to 40 | **3.0, 3.2, 4.3** | 2 |

The checker's story `stalls` passed on five nodes, with a longest gap of 1.3 s. The simulation's `--stalls` found nothing more in 100 seeds.

## Both twins, which is still missed

| | gap, s |
|---|---|
| `bench dense --nodes 16 --edges 600k --rate 30k --fault kill --victim twins` | **2.10, 2.88**, 1.22, 1.09 |
| the same with `--victim tenth`, which is two nodes | 0.27, 0.14 |
| `bench planted --edges 15M --degree 9 --rate 3700 --nodes 5 --twins on --memory 256MiB --fault kill --victim twins --fault-every 33s --fault-for 8s` | **17.2, 22.6, 5.9**; and **14.1, 13.2, 12.9** at a load average of 60 |

The last has cells of the size that 2 billion edges give. On idle cores, with the release profile, such a takeover took 4 s: 0.7 to notice, 0.3 to load, and 3 to replay.
Twins checkpoint after up to 25 s of work, and a replay repeats that. We changed nothing here:

| option, on paper | why not |
|---|---|
| A checkpoint after every second of work | One writes 640 MB for each such cell, and takes 6 s to become stable. It must get cheaper first. |
| Start from the pending checkpoint | It saves a fifth of the longest replay. |
| Trust a reset connection | It saves 0.6 s after a kill, and nothing after a loss of power. |

`checkpoint_every_work_ms` is used while entries are applied. So a shorter time must come from the leader, or an old log would order other checkpoints.

## With the auction

Its jobs are short, so a replay of small cells is too. We changed one thing: while a node is stopping, the leader looks for moves every 100 ms and not every 500, which begins a handover about 0.3 s sooner.
Real processes in the test profile, on four or eight cores of a machine whose load average was 80 to 250. The old figures are those above, and were not taken side by side.

| fault | the sampled method | the auction, each fault | target |
|---|---|---|---|
| rolling restart, 20M edges: gap, s | 3.0 to 4.3 | 0.1, 0.1, 0.7; with that change 0.1, 0.1, 0.2 | 2 |
| planned stop, 20M edges | up to 1.2 | 0.12 to 0.15, in six | 0.5 |
| second restart | 1.6 to 2.3 | 0.2 to 1.6, in ten | 2 |
| both replicas, 16 nodes | 1.1 to 2.9 | 0.8 to 1.3, in six | 2 |
| a tenth of 30 nodes | | 0.05 to 0.11, in three | 2 |
| both replicas of a cell of 170 MB | 5.9 to 22.6 | **13.4** | 2 |

In the last, the stand-in began after 0.7 s and had loaded after 0.6 more. The rest was the replay of about 90 jobs, as checkpoints were still 15 s apart.
That command's other two faults showed 9.7 and 15.9 s, but prove less than we thought, here and above. On five nodes a cell's replicas can be two of the three log nodes, and the log then waits out the whole fault of 8 s.

We had blamed the slow planned stops on a node that starts no work until a stopping cell's step has ended. It still waits so, and with the auction that never showed.

## Small cells with two replicas

The simulation's `--stalls` failed 2 of its first 600 seeds. In both, the leader has one replica of a cell, and fails together with the other: 0.6 s for the election, 0.5 s to give up the other, and then a replay of
167 or 245 jobs. Such cells had a checkpoint only after 5 to 25 s of work. Having a new leader wait 0.25 s less was not enough. Now one comes after 64 jobs and a second of work for each mebibyte, which mends both seeds.
The next 600 seeds showed [another cause](bugs/peers-learn-late-of-a-moved-cell.md), twice. With both mended, 250 new ones passed.

That left the cells between a few mebibytes and the 32 from which [increments](increments.md) are frequent. We ran `bench dense --nodes 16 --edges 6M --rate 60k --memory 64MiB` on three cores of a machine with a load average
of 100 to 200, in the test profile. Every answer was right.

| a checkpoint after | gaps with `--victim twins`, one run, s | without faults, three alternating runs: freshness p99, ms | and CPU-s for a million updates |
|---|---|---|---|
| the usual time | **2.45**, 1.09, 0.97, 1.31 | 68, 108, 64 | 29.0, 24.8, 27.3 |
| 1 s of work | 1.03, 0.65, 0.88, 0.91 | | |
| 1.5 s | | 150, 94, 99 | 28.5, 29.7, 28.2 |
| 2 s | 1.05, 0.80, 1.00, 0.95 | | |
| **3 s, if the graph then writes under 64 MiB a second** | 1.12, 1.01, 0.92, 0.98 | not measured | |

Shorter times gain little more, and seem to cost freshness. The limit on bytes leaves a graph that fills a hundred small nodes as it was, since those may share one disk. Its gap was not measured again.

## The other faults, in the end

On the same cores, one run each.

| fault | gap, s |
|---|---|
| second restart | **2.2**, 0.6, 0.8, 0.2, **2.1**; on a later commit and a quieter machine 0.2, 0.7, 1.1, 0.7, 0.2 |
| rolling restart, 20M edges | 0.1 in three |
| planned stop, 600,000 edges | 0.06 to 0.09 in three |
| the leader's syncs take 5 s | the longest write took 0.11 |
| a starved worker | the longest delay was 1.1 |
| a tenth of 30 nodes | 0.06 to 0.09 in three |

## A gap of 616 ms around a planned stop

The checker's `stalls` allows 500 ms there, and failed so once in a campaign with twelve clusters at a time. That record was lost. We looked for a cause in the system, and found none.

| trial, on four cores of a machine with a load average of 200 to 300 | longest gap |
|---|---|
| 57 planned stops on five and nine nodes, 21 of them of the leader | 203 ms |
| eight more, with 40 ms added to every sync | 412 ms, and 351 while the lead changed |
| the story with the campaign's seed on five nodes, beside several other clusters on those cores | **555 ms**, four seconds after the stop. The lead did not change, no work moved, and even malformed requests took 68 and 118 ms |
| the same on nine nodes | **3.2 s** for 2, after both replicas of a cell were killed. Reading 0.8 MB took 137 ms |
| both seeds on a later commit with no change for this, each alone on those cores, at a load average of 50 to 130 | both within their limits; 570 and 542 ms where 2 s are allowed |

So both failures that we have records of were a lack of CPU. A slow disk would do it too: handing over the lead takes five syncs in a row, as each of two nodes replaces its file of terms.
Writing that file in place would save two of them. It was not built, since a torn write there could cost a vote's safety.

## Gaps of 2.8 s in the upgrade story

CI's `test_upgrade` allows 2 s. It failed twice with 2.8 s, the second time at a load average of 100. Neither folder was kept, so we tried each cause that we could think of.

| trial, on three nodes | longest gap |
|---|---|
| simulated rolling restarts in which every sync takes 0 to 300 ms, 24 stops for each time | about five syncs without a stop, and seven when the lead changes |
| the same with slow steps | up to 2.5 times that without a stop |
| a simulated pause of one node, or a stall of all disks, for 0.6 or 1.1 s at six moments of a stop | under 0.3 s more than the pause in 95 of 96 runs, and 0.75 s more in one |
| the real story, three or four at a time on four busy cores, seven runs | 0.4 to 1.0 s |
| the story with six spinning processes in the checker's session, and more outside it | 1.4 s. Then the restarted nodes fell behind and lost their work, and the cluster was **not healthy within 90 s** |
| the same at the same time, with a session for each restarted node | 1.1 s, and it passed |

We had expected a timeout that turns a short stall into a long one, and found none. What we found is in the harness. Linux shares busy cores between sessions first. `up` gives each node a session,
but the checker started them again in its own, which in CI is also that of all test programs. So the restarted nodes, their clients and those programs together had the share of one node of any other test.

In the stories that limit gaps, restarted nodes now get sessions, and in CI so does the checker. No limit has changed.
After a long gap the checker now prints the faults, the nodes' messages, and any stall of its own sleeps and syncs.

Starved nodes did not explain why all such gaps were 2.6 to 2.9 s, while passing runs had 1.3 s at most. So we went through the timers of 2 or 3 s on the way of a planned stop.

| timer | why it makes no such gap, by reading |
|---|---|
| the leader's 2 s of patience with a silent node | It is only for a graph without a job, and the story restarts the node at once |
| 3 s for a resent message | The cell asks again after 0.32 s at most, without waiting for that answer |
| 3 s for a relay's call to the log | The next log node is asked after 0.25 s |
| 2 s for a piece of a checkpoint | All sources are asked at once |
| 2 s for a clock's reading | A majority's are enough |
| 2 s for unacknowledged data, and for crossing connections | A node that ends closes its connections, which fails all calls to it |
| 3 s for which an aggregator is shunned | Under 13 nodes, each talks to the leader itself |
| the checker's 3 s for an answer | Its writers avoid the node from 4 s before the stop |

| trial, on three nodes | longest gap |
|---|---|
| the real story, eight at a time on six cores, 16 runs | 0.4 to 0.8 s |
| the same, six at a time beside 60 spinning sessions | **2.0 to 2.7 s.** Writes took up to 1 s, and such gaps also came half a minute after a stop |
| 100 real stops, each with a pause of one node or all for 0.4 to 1.05 s | under 1.4 s in 99. **1.9 s** in one, where the paused node's copy was dropped for one that had only just loaded |
| simulated, where the other two nodes are slow or throttled | up to twice that without a stop |
| simulated, where only the restarted node is slow | **2.7, 2.7 and 3.2 s**, where its jobs take 0.4 s. With the fix, 0.13 s |
| the real story on busy cores, where each restarted node has a tenth of a session's share: six runs without the fix for cells, and six with it | **1.2 to 4.8 s, and 0.4 to 4.4 s**: two of each were over 2 s. Single writes took over 1.4 s in the two with the fix. Three of the twelve did not heal in 90 s |

It was no timeout: the leader [left the cell to a copy that lacked 1.5 s of jobs](bugs/cell-left-to-a-lagging-copy.md). Earlier trials had slowed all nodes alike, and the harness had starved just the restarted ones.
That fits the length of CI's gaps, and the two failed runs had the slowest healing of eight. Their records are lost, so it is not proven. If all nodes are starved, the story still fails.
