# Manual batches get a passing 507 on small disks

> Area: the log, disks and recovery. Status: open. Summary: The charge for unsaved updates gave 507 where only a close could bring a checkpoint; it still can within one batch

**Found by.** An outside test of the operator's tools.

**How it showed.** Three nodes with disks of 100 MiB took batches of 190,000 inserts. The second got 507 with the disks at 16, 5 and 5%. After a close the same insert was taken, and all 700,000 edges fitted.

**Cause.** A byte of the log [counts as fifteen](../disk-room.md) until it is in a checkpoint. That was thought to cost only a 429, but under manual batches the leader ordered checkpoints only with a client's close.
The first batch had taken under half of the room and so got none, and the second was charged for both.

**Fix.** The leader now has closed batches saved by a late checkpoint, as it does for memory, and the insert gets 429 meanwhile. An open batch that has its promised 200,000 updates gets the 429 of a full batch.

**Cost.** The cells replay the jobs since their last checkpoint, at most once for each close. It begins with format 18.

**What is left.** The open batch itself cannot be saved, so its charge stands. In the same load the first 507 now came at 560,000 edges in place of 350,000, with the disks at 30, 15 and 15%, and it still passed with the close.
We tried smaller charges for manual batches, on simulated disks of 12 MiB. A star marks a 507 that passed with the close.

| bytes for each byte of the log | edges at the 507: dense | ten to a load | lone |
|--:|--:|--:|--:|
| 15, as it is | 40,500* | 40,000* | 27,000* |
| 7 | 68,500* | 68,500* | 48,500 |
| 4 | 100,000* | 94,500 | 68,500* |
| 3 | 110,000* | 109,000 | 81,000* |

All those batches were published, but no charge ended the passing 507, and none was kept: below 7 the batch and its checkpoint may not fit, and it is acknowledged by then.
No weighing of the open batch could be exact either. Its files depend on its pairs, which only the job after the close finds. And a 429 before 200,000 updates would hold a client for ever that has been promised as many.

**Tests.** `a_closed_manual_batch_is_saved_late_if_the_open_one_needs_its_room`. `an_open_manual_batch_gets_507_only_if_its_edges_do_not_fit` is expected to fail.
