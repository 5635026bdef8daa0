# One graph's move stopped the inserts of all others

> Area: moves, growth and room. Status: fixed.

**Found by** an outside test of the limits.

**How it showed.** On three nodes of 4 GiB, a graph left the exact method during its load. Graphs of 1,000 edges got 429 for 13 to 36 s, which was the whole move. Some answers named the disks, although those were far from full.

**Cause.** The old cell, the new ones and the waiting inserts took a node past the 97% at which every insert is refused. And the leader kept from inserts the most that an export could take, if only the move fitted the disks.

**What failed.** The moving graph's inserts were made to leave a 128th of each node. But the move itself may begin at 98%.

**Fix.** From format 18, another graph's inserts are held to the margin and the spare room as those will be without the old layout. They still never pass a node's room, and leave a quarter of the reserve.
An export is measured unless the disks can spare twice its bound.

**Cost.** During a move, a neighbour's load can take room that a lost node's cells would need before its end. More moves are held up by a measurement.

**The second fix.** A move that began above 99.6% still stopped the others. Now new cells lie beside the old ones only if that leaves the reserve, and otherwise the move goes by the disks, which pauses its graph for longer.
So neighbours always have over 1% of each node.

**Tests.** `no_move_begins_on_a_node_so_full_…`, `a_move_that_fills_a_node_leaves_room_for_a_neighbours_inserts_but_lets_none_overflow_it` and `a_move_that_merely_fits_would_stop_inserts_…` in the cluster state.
