# Results through a second fault, a planned stop and a slow node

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
