# After a second forced recovery, one old disk aborted both sound nodes

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A node that the first recovery had given up came back later with its disk from before that. It fed relays from a cut in
the lost history.

**Cause.** Only the nodes that the latest recovery names threw their logs away.

**Fix.** Any node whose log has a cut, and ends in an earlier generation than the floor that it learns, throws it away. Until it has
recovered it feeds no relay, and nobody mends a log from it.

**Cost.** A survivor that is slow to start after a forced recovery may fetch the whole log again.

**Test.** `after_a_second_recovery_a_disk_with_the_first_lost_history_gives_that_up` in `sim`.
