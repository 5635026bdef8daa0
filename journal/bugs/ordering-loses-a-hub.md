# A legal route graph ended every node that was given one of its cells

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** 935,000 routes, a random network with hubs that have dead-end tours, and no fault. Nodes aborted with "a node is
known at its home", and again at every replay.

**Cause.** Each home drops arcs at its own cap, so an arc can lack its way back. A node that had lost all its arcs joined its hub, while
a neighbour still told it of their edge. That gave the hub an arc, so it took another label and was no node of the level after. A tour that
joined the hub later had nowhere to add up.

**Fix.** A node that has joined its hub ignores the edges that it is told of. So a hub never has an arc, and is a node of every level,
whichever arcs are dropped. The cell that merges also took half of all arcs to be its share, and could pass its room if more than
that came before the nodes. It now keeps the nodes' room apart.

**Cost.** None.

**Test.** `the_stretches_fill_the_line_whichever_arcs_are_dropped` in `measures/betweenness/src/order/level/tests.rs` orders 4,000 random graphs
on one to five cells, with tight caps and up to 45% of each level's arcs dropped one way.
