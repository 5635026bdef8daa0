# After a forced recovery, a log node stayed "catching up" for ever, and `replace` never ended

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes, the surviving log had missed the replacement of node 2 by 3, while that of 1 by 4 was still unfinished in the configuration. No data was lost.

**Found by.** A tester who wrote none of the engine.

**Cause.** The leader made the first replacement again with node 4, as that was the one which the board lacked. Node 3 never got a vote, and 4 could no longer replace 1.
If the operator had finished the second first, it took node 1, which had been stopped, and waited for that for ever.

**Fix.** A node that is still joining, or that is being replaced and has no vote, is the last choice.

**Cost.** None.

**Test.** `a_replacement_that_the_log_has_missed_does_not_take_the_new_node_of_the_next` and the test after it in `sim/tests/survivors`.
