# A placement lost its newer fields after a restart of all nodes

> Area: the matching. Status: fixed. Summary: After a restart of all nodes, workers built cells from a placement without its newer fields

**How it showed.** Once layouts named their method, the simulation reported that two copies of a cell had come to different results.

**Cause.** A node sends in the format that it knows the cluster to have reached, and learnt that only while Raft applied the log. A log node that serves stale reads applies it by another way.
So it sent its placement in format 15, and the workers built cells without `method`. In 0.3.0 they lacked `claims_min` likewise.

**Fix.** That node learns the format from its state before it answers. It costs nothing.

**Test.** Seeds 5 and 10 of `every_promise_is_kept_while_graphs_are_created_and_dropped` failed without it. A scripted restart of two log nodes of three did not, so no story of its own shows it yet.
