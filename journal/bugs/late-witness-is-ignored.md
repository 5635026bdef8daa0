# A node that knew of lost writes was ignored if it started late

> Area: the log, disks and recovery. Status: fixed in part.

**Found by.** A review of the argument that [no fix exists](old-majority-goes-back.md).

**How it showed.** Two of three log nodes were put back from old copies, and the fourth node started 15 s after them. The cluster stayed healthy without the later writes, for good.

**Cause.** Witnesses were asked only while the log started. Afterwards the leader's newer sightings overwrote what they knew. The argument covers only the time until such a node returns.
It also dismissed the age of a folder, since an innocent move changes that. But that is reason enough to wait longer.

**Fix.** Each witness keeps a client's bookmark on its disk, and gives it up only for a newer one from a leader whose history has it. A term and an index would not do, as both histories use the same ones.
If the leader lacks it, an entry stops the cluster until a forced recovery. To go on with a warning would book trucks against claims that are gone.

A log node also notes when its folder was made. If that has changed at a start, it waits 5 min for all witnesses. To wait for ever would let one moved folder and one lost worker stop the log.

**What is left.** After a snapshot, or those 5 min, the cluster answers wrongly until a witness returns. Only the log nodes and eight others are witnesses, and each lags by up to a second.
A worker that was only cut off still has its cells, and in the simulation their messages reached the others just before the stop.
If it is no witness and never stops, the two sides' cells meet, and a node that is sent both aborts.

Making every node a witness was tried (3b61c100). The log then waited in that case. But each log node had 575 peers among 576 nodes, and 5.3 times the messages that it had among 64, where `a_nodes_traffic_grows_within_the_root_…` allows about the root.
It would also cost each worker two syncs a second. A lead: bookmarks could come down with the heartbeats' answers, and an aggregator could show one for its group. That would still come after the first jobs, so the cells' messages would need their close's timeline too.

**Cost.** While there are writes, one more call and two more syncs a second on each witness. One call, one command and one field, from format 16. After a full stop, a cluster whose folders were copied may wait 5 min for a missing node.

**Test.** `a_log_on_old_disks_waits_for_a_forced_recovery_if_all_that_know_better_start_late`, `a_node_that_knows_better_stops_a_cluster_that_has_long_run_on_old_disks` and
`a_log_in_copied_folders_waits_minutes_for_the_nodes_that_may_know_better` in `sim`. `a_log_on_old_disks_shows_nothing_while_all_that_know_better_are_down` and `a_worker_that_runs_on_while_all_others_go_back_…` are expected to fail.
