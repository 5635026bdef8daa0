# A forced recovery from a log that lacked a restore sent batch numbers back

**Found by** a tester of the operator's tools.

**How it showed.** Batch 1293329220799 was followed by 1000000000008. A later recovery or salvage then took the lost history's checkpoints for
newer ones, and lost acknowledged writes. A recovery that was forced again from the same copies used the same numbers for other results.

**Cause.** A restore and a recovery each take the next generation, and the recovery counted from its log alone.

**Fix.** A restore's numbers can be told by their offset. The leader's draft takes the generation of any file that has such a number, also on a node
that was named as lost, and the recovery counts from there. If no such file was to be seen, one that turns up later is behind the log, as
that has come to the same generation without a restore. No entry is applied in another way.

**Left.** If no node that answers has a file from after the restore, the numbers are still lower than the lost ones, though none is used twice.
If the log then also has an earlier restore, the two offsets are too near to tell a file that turns up later from a newer one.

**Cost.** None.

**Test.** `test_a_recovery_goes_on_above_a_restore_that_its_log_lacks`.
