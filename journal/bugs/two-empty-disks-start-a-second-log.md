# A cluster that had grown from one node began again, empty, when two of its three disks were lost

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The first node and one other started with empty folders, and the third a few seconds later. The two did not wait for it. They founded a new log and
acknowledged writes, and the third node's data was given up. A forced recovery that named the two as lost came up with no edges in the same way.

**Found by.** A tester who wrote none of the engine.

**Cause.** The longest log says who must answer before a node takes part. An empty log of such a cluster names only the first node, and only that node's own report
adds those that may have joined it. Of two empty logs the other one was taken.

**Fix.** All logs of the greatest length say who must answer.

**Cost.** None.

**Test.** `two_emptied_nodes_of_such_a_cluster_start_no_second_log` and `a_survivor_that_joined_a_cluster_of_one_is_waited_for` in `sim/tests/survivors`.
