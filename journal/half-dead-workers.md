# A worker that answers, and holds results up

> Area: faults of workers. Status: current. Summary: how a worker finds that its disk hangs or its link loses packets

**Problem.** A cell without a second replica makes all its peers wait. If every write of its node hung, results stopped for 4 s. If the node lost 15% of its packets, it kept its cell for good.
Both looked alive, and the leader had only the meter of starvation, which must wait long enough to rule out a pause.

## A disk that hangs

| option | outcome |
|---|---|
| a shorter wait for starved nodes | not built. A pause, or one slow write, would then put a node into quarantine for a minute |
| a step that takes long and gets no CPU | not built. The process's CPU time includes its gateway, its log and its other cells |
| say that the node is degraded | not built. That takes 2 s more, and also replaces replicas that no job is waiting for |
| **count the appends that begin and end** | built |

A disk hangs if an append is under way and none has ended for 0.7 s. That time is counted sample by sample, so a pause adds nothing to it.
The leader treats such a node as it does one that has been silent for as long: work that a job waits for gets another copy, and nothing is dropped until that has caught up.
If most nodes hang, as on a shared disk, it moves nothing.

## A link that loses packets

| option | outcome |
|---|---|
| a leader's successor quarantines it | not built. It finds only nodes that have led |
| a survey of round trips among all workers | not built. It needs a suspicion first, and its calls grow with the square of the nodes |
| **the kernel's count of segments that were sent again** | built, in `linux/src/tcp/losses.rs` |

A bad link shows on all connections of its node, and on one of each other's. So a node calls itself lossy if it has repeated over one segment in twenty on most of its busy connections, and on two at least.
That goes through the rule for starved nodes: it must hold results up, and most of its peers must be sound. No pause looks like loss, so the leader waits 1.5 s and not 2.5.
Those thresholds were not tuned.

## Figures

Real nodes of 64 MiB under a light load with claims, on busy cores. Five nodes had one run before and three after, and three nodes had two after.

| | before | five nodes | three nodes |
|---|--:|--:|--:|
| all writes hang: longest gap, s | 4.0 | 1.4, 1.1, 1.2 | 1.5, 1.2 |
| 15% loss: until the node has no cell, s | not within 14 | 7.0, 8.9, 4.6 | 3.4, 4.8 |
| the median claim after that, ms | 369 | 40, 39, 38 | 38, 40 |

The second row has the meter's window of 1.5 s, the leader's wait, the new copy's replay and the drop of the old one. We did not time those apart, so 2 s from knowing is not shown for loss.
Clients of a lossy node's own gateway stay slow. One bad link between two sound nodes is not found.
