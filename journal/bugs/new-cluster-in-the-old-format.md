# A new cluster began in the released format

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** `up` could return before the cluster had reached format 16. With a node that never started, it would have kept the bugs of format 15.

**Cause.** Clusters were founded in `OLDEST`, and the leader raises the format only when it has heard every member.

**Fix.** The first entry takes the newest format that all nodes know which have connected to the leader, as their hellos say.
Asking them by a call failed with seed 119: a lost message passed for an old release.

**Cost.** A node of 0.2.0 cannot join a new cluster that was founded without it.

**Test.** `a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576` counted the late change as traffic at rest.
