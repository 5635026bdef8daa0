# A load that fits gets a passing 507

> Area: the log, disks and recovery. Status: open. Summary: Inserts get 507 while the nodes have yet to drop the last checkpoint

**Found by.** An outside test of [the disks' room](../disk-room.md), before that was released.

**How it showed.** A load of 880,000 edges on disks of 120 MiB got a 507 once or twice, and the same request was taken two seconds later.

**Cause.** The leader takes the old checkpoint for gone two seconds after the new one was stable. Listings of the nodes' folders showed it there for about four.
The first guess, that the insert's patience of eight seconds had run out, was wrong: the 507 came after five and a half.

**What was tried.** The answer was 429 while heartbeats still listed a checkpoint that had been replaced, and for two seconds more. That ended the 507s of this load.
But case 6 of `a_cluster_fills_disks_of_any_size_loses_a_node_drains_itself_and_fills_them_again` then waited for a result for ever, so it was undone.
Probably the early 507 had kept that graph smaller than the leader's sizes allow, and those are too generous. That has not been looked into, and comes first.
