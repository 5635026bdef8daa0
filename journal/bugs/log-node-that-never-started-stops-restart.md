# After a `replace` whose new node could not start, the next restart never came up

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** `replace --address` named a port that was taken. After `down`, `up` waited for that node, and so did the `drain` that would have called it off.

**Cause.** The leader made the new node a learner before it had ever answered, and a full restart waits for every member of the log.

**Fix.** A node becomes a learner only once it has answered the leader.

**Cost.** One more round trip in a change of members.

**Test.** `a_log_node_that_never_started_does_not_hold_up_a_full_restart` in the simulation.
A cluster of one node [needed more](first-node-waits-for-one-that-never-started.md).
