# A forced recovery took a fresh export for a checkpoint, and the graph never published again

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Recoveries were forced at random moments, from older logs, in a simulation whose graphs moved all the time. In 2 of 90 seeds a graph's
cells said "checkpoint is damaged" and started again, for ever. Writes still got receipts.

**Cause.** A saved export is named like a checkpoint. Only a note told them apart, and the keeper wrote that at its next look, a quarter of a second or more
after the export could be on the disk.

**Fix.** The file itself tells: an export ends in an empty head, and a checkpoint in an offset. The note no longer mentions exports.

**Cost.** One small read of each checkpoint when a recovery is forced. One synced note fewer for each move by way of the disks.

**Test.** `an_export_that_has_only_just_been_saved_is_not_taken_for_a_checkpoint` in `sim`.
