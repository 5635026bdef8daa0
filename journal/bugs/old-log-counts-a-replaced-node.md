# A forced recovery waited for a node that was gone for good, although a majority ran

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes. The surviving log, on node 1, had missed the replacement of 2 by 3, and node 0 was gone for good. Nodes 1 and 3 ran, and had no leader until 0 was started with an empty folder.
No data was lost.

**Found by.** A tester who wrote none of the engine.

**Cause.** That log's voters are 0, 1 and 2, of which only one runs. The configured nodes took their places only if half of them or more had *left*.

**Fix.** The configured nodes [always take their places](../members-in-a-recovery.md), and nobody is elected before that.

**Cost.** One more entry in every forced recovery.

**Test.** `a_majority_of_the_configured_log_nodes_is_enough_whatever_the_log_has_missed` in the simulation.
