# `survives_node_loss` was true although one loss stopped everything

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** It was so with a degraded worker as the only spare, with the only copy of a cell on a leaving node, with one gateway left, and with
a cut between the two followers of the log.

**Cause.** It took any live worker for a host, and no leaving one for lost. It knew nothing of gateways, or of links that the leader does not use.

**Fix.** Degraded nodes count as down, and every other as one that may be lost. Gateways are counted, a graph that has stopped already is named, and
the followers probe each other. The room is still reckoned as it is for inserts: to run the planner for each member would cost every status the square
of their number.

**Cost.** Each follower probes the others every 2 s.

**Test.** `a_degraded_worker_is_no_spare_and_a_leaving_one_can_be_lost` in `cluster-state`, which kills each node in turn, and the first two tests in
`crates/testing/sim/tests/status.rs`.
