# A cluster of one that was put back from an old copy gave one batch two results

> Area: the log, disks and recovery. Status: fixed in part.

**How it showed.** The folder was copied, the node ran on, and the copy was put back. Batch 3 got a second digest.

**Cause.** A lone node has nobody to ask how far it had come.

**Fix.** The node notes in a file beside its folder how far its log is committed, within milliseconds. If at a start the log is behind that, it
writes the next generation into its configuration, as `force-recovery` would. A folder that is merely moved is never behind. (Counting starts, the
first fix, missed a copy made since the last one.)

A snapshot that takes the note back too leaves the very bytes that a loss of power would have left, so
[no fix exists](old-majority-goes-back.md). A note outside the directory that the node was given would only move the question to another disk.

**Cost.** One small file beside the folder, written without a sync. A lone node reads its log twice at a start.

**Test.** `a_lone_node_uses_no_batch_again_on_an_old_copy_and_goes_on_as_usual_on_a_fresh_one` and `a_lone_node_uses_no_batch_again_on_a_copy_that_was_made_since_its_last_start` in
`roundhouse`. `a_lone_node_uses_no_batch_again_on_a_snapshot_of_its_whole_disk` is expected to fail.
