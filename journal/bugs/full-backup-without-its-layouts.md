# A nearly full backup does not fit an equal cluster if its graphs cannot be put where they were

> Area: backups, the commands and Python. Status: open.

**How it showed.** In the simulation: three nodes are filled to the brim by 8 to 16 graphs, which are then loaded one by one into an equal cluster, without their layouts.
One of the last gets 507. The restore fails and says so, and the backup is unharmed.

**Cause.** A cell is on one node, so the graphs fit only in some packings. The old cluster had found one as they grew. The new one places each graph before it knows how large that will be.

**Fix.** None for this case. Loading the largest graph first, as is usual in packing, was tried: seven of the nine clusters still did not fit, and each failed on one of its three smallest graphs.
To search for a packing, the restore would need each graph's memory on every grid, which only its cells can tell once it is loaded. To repack afterwards, the leader would have to
swap cells between nodes that have no room for a second copy of either.

**Cost.** None.

**Test.** `the_graphs_of_a_full_cluster_fit_an_equal_one_if_they_cannot_be_put_where_they_were` in `crates/sim/tests/moves/room.rs` is expected to fail.
