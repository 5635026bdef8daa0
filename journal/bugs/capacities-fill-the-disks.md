# Four capacities fill the disks for good

> Area: the log, disks and recovery. Status: fixed. Summary: Inserts left no space for the pairs that a large capacity adds, so the cells failed amid the deletes

**Found by.** A simulation that was written for [a checkpoint that never fits](checkpoint-that-never-fits.md). It then showed on real nodes too.

**How it showed.** A graph was loaded to its 507 with edges on four carriers. Four capacities were taken, and after all edges were deleted no result came. One node with 12 MiB held 76,000 edges, and three with 8 MiB held 68,000.

**Cause.** [The room](../disk-room.md) went by the files as they were. A pair takes 28 bytes there, in two checkpoints and twice in the temporary files, beside 32 for its edge. So 80 bytes of log nearly doubled the graph's need.
We had blamed the pending checkpoint, and that was a wrong guess: the lone node stuck with none pending, as its view, the deletes' log and their changes did not fit. To give a checkpoint up would not have helped.
With the capacities sent first, the same disks took 50,000 and 34,000 edges. The lone node then drained, as did one with 40 MiB.

**Fix.** Inserts leave the space that the graph would take if every load had a pair. Each cell estimates that from 1,024 of its loads, when it loads or begins a checkpoint, and the heartbeat has the sum. Newer edges are charged a pair already.

| option | outcome |
|---|---|
| Charge the request for its capacity | On paper. A block that runs out makes the same pairs with no request. |
| Edges less pairs, from the summary | On paper. It needs no heartbeat, but with ten edges to a load it charges nine pairs that cannot be. |
| **Loads without a pair, by a sample** | Chosen. A count of them all would hold up a large cell's job. |

**Cost.** A graph with many free loads gets its 507 as early as if they were paired. The two clusters above now take 50,000 and 32,000 edges, and drain. A load counts in each cell that has an edge of it, so on wide grids it counts several times.
Heartbeats of format 18 have one more figure.

**Test.** `a_cluster_drains_itself_although_capacities_make_a_checkpoint_far_larger_than_its_last` in the simulation.
