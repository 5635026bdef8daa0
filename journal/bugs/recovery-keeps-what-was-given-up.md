# A forced recovery kept updates that only the nodes named as lost had saved

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Two of three nodes were named as lost, so that their part of the history would be thrown away. One came back with its disk, and the graph had
those updates after all.

**Cause.** Since [later checkpoints are adopted](recovery-ignores-later-checkpoints.md), those of every worker that answered counted. Two tests had shown it,
and had been changed to remove those files first.

**Fix.** The files of a node that was named as lost displace nothing, and bring no graph back. As before, a graph takes them if it could not go on otherwise. Both tests are as they were.
Two in `sim/tests/adopted` had relied on the bug. There the nodes now lose their logs without being named, and the same is asserted.

**Cost.** What only such nodes have is lost, as the documents say. To keep it, do not name them.

**Test.** `after_a_second_recovery_a_disk_with_the_first_lost_history_gives_that_up` in `sim/tests/forced.rs`, and the checker's `forced` stories.
