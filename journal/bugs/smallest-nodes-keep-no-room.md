# On nodes of 24 MiB, a full cluster's backup often did not fit its equal

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** On real nodes, with one graph and no fault, 4 restores of 20 ended in 507. The backup was unharmed.

**Found by.** A tester of the operator's commands.

**Cause.** The last 3% of a node's room is kept for restores, but none of its first 4 MiB. Such a node has hardly more.

**Fix.** At least half of the room counts. All 20 restores then fitted.

**Cost.** Three such nodes are full at 97,500 edges, and not 99,700. Nodes with 8 MiB of room or more are as before.

**Test.** `the_smallest_nodes_keep_room_for_a_restore_too` in `log/cluster-state/tests/cluster_state/room.rs`.
