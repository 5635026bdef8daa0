# An old copy written over one running node after another lost everything, while the cluster stayed healthy

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** `cp -a old/. node-N/` on each running node in turn. After a restart all three logs had a hole after the old cut.

**Cause.** The scrub checked the checksum of `log-cut`, which an older copy passes, and not which cut it was.

**Fix.** A saved state that is read back must be at the point that is expected. The scrub also notices a cut where there should be none, and
a segment that was put there and would override the node's own.

**Cost.** One listing of the folder every 5 s.

**Test.** `an_old_copy_written_over_each_running_node_in_turn_is_noticed` in `consensus`.
