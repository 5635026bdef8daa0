# Both ways out of a stop on old copies lost the side that was to be kept

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the core and one of the operator's tools, who followed the advice of [an earlier fix](late-witness-is-ignored.md).

**How it showed.** The operator forced a recovery to keep the writes since the copies were put back. The cluster was then healthy without them, and without their claims.
The other advice was to empty all folders but the newer disks. On six nodes that destroyed a graph.

**Cause.** The node that returned had checkpoints of the earlier side, with higher batches than the log. A recovery takes those for later than the log.
The second advice assumed that the log's disks have every checkpoint.

**Fix.** A log that has noted the rollback has missed nothing of its own. So beside it, every file but those of its stable checkpoints is a last resort, and no worker's note renames
or brings back a graph. A salvage goes by the same rule. The advice now keeps the folders of the nodes that were away, and begins with a copy of all.

The last resort [has since been taken away](checkpoints-of-two-histories-meet.md), and so have the files that are named like a stable checkpoint's.

**Cost.** A second tester showed that the earlier side is then given up even if nothing was written since, and that the advice to keep it needed the newer disks, which are often lost.
The advice now says to put the old copies back once more in that case.

**Test.** `a_recovery_after_that_stop_keeps_the_later_writes_although_the_earlier_checkpoints_go_further` in `sim`.
