# Three nodes with two replicas were full at 486,000 edges, where 500,000 are promised

> Area: moves, growth and room. Status: fixed. Summary: Three nodes with two replicas were full at 486,000 edges

**How it showed.** `roundhouse-check run full --nodes 3 --seed 310867 --followers --arrow -- --twins on`, every time.

**Cause.** `routes` had a few hundred edges, and a cell on each node. The two nodes with the matching kept [spare room](../spare-room.md) for the third node's cell: 0.6 MB, and 1 MB of overhead.
A graph on every worker does move to a smaller grid for a neighbour that is short of spare room. But that had to gain a twentieth of a node, and the overheads were not counted.

**Fix.** They count now, and a gain of 3% is enough, which is the margin that a node keeps anyway. The story ends at 526,000 edges.

We first took the spare room for 2.7 MB, with the relay, and counted the overheads alone. That changed nothing: the relay goes to the other node, and 1.7 MB is under a twentieth.
A lean layout for the matching would gain twice as much, on paper. But it would move a full graph by way of the disks, and slow its storms.

**Cost.** On small nodes, a small graph may move once because its neighbour is full.

**Test.** `an_empty_graph_on_every_worker_leaves_three_nodes_with_replicas_room_for_half_a_million_edges` in the simulation.
