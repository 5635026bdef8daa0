# A forced recovery waits for a node that is gone for good, although a majority runs (open)

**How it showed.** On real nodes. The surviving log, on node 1, had missed the replacement of 2 by 3, and node 0 was gone for good. Nodes 1 and 3 ran, and had no leader until 0 was started with an empty folder.
No data was lost.

**Found by.** A tester who wrote none of the engine.

**Cause.** That log's voters are 0, 1 and 2, of which only one runs. The configured nodes take their places only if half of them or more have *left*.

**Fix.** None has been built. They could also do so if the rest are named as lost and silent. But who is silent is a matter of timing, so one node could change the voters while others
elect a leader under the old ones. That would risk two logs to end a wait that the operator can end.

**Cost.** None.

**Test.** `a_majority_of_the_configured_log_nodes_is_enough_whatever_the_log_has_missed` in `sim/tests/survivors` is expected to fail.
