# A forced recovery from a log that lacked a restore sent batch numbers back

> Area: the log, disks and recovery. Status: fixed in part.

**Found by** a tester of the operator's tools.

**How it showed.** Batch 1293329220799 was followed by 1000000000008. A later recovery or salvage then took the lost history's checkpoints for
newer ones, and lost acknowledged writes. A recovery that was forced again from the same copies used the same numbers for other results.

**Cause.** A restore and a recovery each take the next generation, and the recovery counted from its log alone.

**Fix.** A restore's numbers can be told by their offset. The leader's draft takes the generation of any file that has such a number, also on a node
that was named as lost, and the recovery counts from there. If no such file was to be seen, one that turns up later is behind the log, as
that has come to the same generation without a restore. No entry is applied in another way.

That left two holes. A restore without a checkpoint after it had no trace. And after an earlier restore the offsets are too near to tell, so a returning
node's checkpoint still passed for the newest, and acknowledged writes were lost. Numbers alone cannot settle that. From format 16:

- The placement lists its *eras*: where a restore or a recovery has skipped numbers, and after which recovery. Every worker notes them in a file, and a recovery goes on above any that it is shown.
- A checkpoint names the last recovery before its batch. If the history has a later one before that batch, the checkpoint is no base for a recovery or a salvage.

The mark follows from the placement and not from the node's configuration, so that a checkpoint which is written again after a recovery has the same bytes.

**Left.** If no node that answers has seen the restore, the numbers are still lower than the lost ones. No fix exists: the disks are then those of a cluster that
was never restored, whose recovery is promised to add 10¹², and a restore may skip any number of generations.
The clients know, though. So `force-recovery --above BATCH` makes the recovery count from that batch's generation, and the manual asks for it after any restore.
To demand that flag would only make operators type a number that they may not know, and break the documented command. Generations from the clock would break the promise of 10¹², and 16 bits of them do not hold a date.

**Cost.** One small file, synced on each worker at a restore or a recovery, and a byte in a checkpoint.

**Test.** `test_a_recovery_goes_on_above_a_restore_that_its_log_lacks` and those after it in `python/tests/test_whole_restores.py`.

The test `test_a_recovery_goes_on_above_a_restore_that_has_left_no_trace` shows what remains of this among [the known issues](../../docs/known-issues.md).
