# A load that fitted got a passing 507

> Area: the log, disks and recovery. Status: fixed. Summary: Inserts got 507 while the nodes had yet to drop the last checkpoint

**Found by.** An outside test of [the disks' room](../disk-room.md), before that was released.

**How it showed.** A load of 880,000 edges on disks of 120 MiB got a 507 once or twice, and the same request was taken two seconds later.

**Cause.** The leader takes the old checkpoint for gone two seconds after the new one was stable. But a node keeps a file for two seconds after it was last fetched, and then looked again only after three more.
The first guess, that the insert's patience of eight seconds had run out, was wrong: the 507 came after five and a half.

**What failed.** The answer was 429 while heartbeats still listed a checkpoint that had been replaced. A case of `a_cluster_fills_disks_of_any_size_loses_a_node_drains_itself_and_fills_them_again` then stuck, so that was undone.
Another case stuck with the present fix, for [a cause of its own](checkpoint-remembers-the-deletes.md).

**Fix.** A node that has a file to drop looks four times a second.

**Test.** `a_replaced_checkpoint_goes_as_soon_as_nobody_fetches_it` in the simulation.
