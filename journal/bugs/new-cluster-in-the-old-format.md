# A new cluster began in the released format

**Found by** a tester of the operator's tools.

**How it showed.** `up` could return before the cluster had reached format 16. With a node that never started, it would have kept the bugs of format 15.

**Cause.** Clusters were founded in `OLDEST`, and the leader raises the format only when it has heard every member.

**Fix.** The first leader asks its witnesses for their formats, and the second entry takes the newest that all who answer know.

**Cost.** A second more to found a cluster that has a node of 0.2.0.

**Test.** `a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576` counted the late change as traffic at rest.
