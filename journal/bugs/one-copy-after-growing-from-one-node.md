# A cluster that had grown from one node said `healthy`, and lost everything with one disk

> Area: moves, growth and room. Status: fixed.

**How it showed.** After `up --nodes 1` and `add --count 3`, node 0 was restarted on an empty folder. Reads gave batch 0 and no edges.

**Cause.** The log's voters and the number of checkpoint replicas followed the founders, and `add` made only workers.

**Fix.** While the configuration has fewer than three log nodes, `add` gives the new node all roles. The leader makes it a learner,
then a voter, and then raises the number of checkpoint replicas. Until that is three, a cluster of three nodes is not healthy.
A node whose disk says that it is the log's only member also asks the log nodes that its configuration lists after it.
Otherwise the founder would start a second log from an empty or old disk.

**Cost.** Those two nodes have the room of a founder, 35 MiB of 64 and not 49. A cluster of two needs both for every write.
The log has a new kind of entry.

**Test.** `a_cluster_that_grew_from_one_node_survives_the_loss_of_any_disk` in the simulation,
`three_nodes_are_not_healthy_until_the_log_and_the_checkpoints_are_on_all_of_them` in the ledger, and
`the_first_two_nodes_that_join_a_lone_one_hold_the_log_and_serve_clients` on real processes.
