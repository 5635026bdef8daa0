# Results waited half a second longer after a cell had moved

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Seeds 742 and 955 of `--stalls`, both on 16 nodes without second replicas. A planned stop took over 0.5 s, and two pauses over 2 s.

**Cause.** The leader told only the node that took the cell over. Its peers and its relay went on sending to the old node until a heartbeat brought them the placement. By way of an aggregator that takes up to 0.7 s.

**Fix.** If results wait for the moved work, the leader also tells those who send to it.

**Cost.** One message to each node in the cell's row and column. A cell with a live replica causes none.

**Test.** `the_peers_of_a_cell_that_has_moved_wait_for_no_heartbeat_to_learn_where` in the simulation.
