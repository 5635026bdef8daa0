# After a forced recovery, the log stayed at two copies while it waited for a new node that never started

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes, the surviving log had missed the replacement of 2 by 3. Node 4 was listed to replace 3, and was gone. Node 3 never got its vote back. No data was lost.

**Found by.** A tester who was trying to break [an earlier fix](redone-replacement-takes-the-wrong-node.md).

**Cause.** Nodes 3 and 4 were equally fit to take the place of 2, and the leader always chose 4.

**Fix.** Of those that are equally fit, it takes one that answers.

**Cost.** None.

**Test.** `a_missed_replacement_does_not_wait_for_a_node_that_was_to_replace_its_own_and_never_starts` in `sim/tests/survivors`.
