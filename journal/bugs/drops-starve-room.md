# A client that kept creating and dropping an empty graph gave another graph a false 507

> Area: moves, growth and room. Status: fixed.

**How it showed.** At ten drops a second, a graph on one cell was refused at 380,000 edges, with two of three nodes empty.

**Cause.** A node's room was released all at once, and only if the node had seen its latest change, which it never had.
The claims of the dropped cells piled up, and no graph could move while there were any.

**Fix.** Each dropped claim is kept with its version of the board, and is released when the node's heartbeat has passed that.
Moves wait only while an eighth of a node's room is about to come back.

**Cost.** None.

**Test.** `a_graph_grows_while_another_is_created_and_dropped_ten_times_a_second` in the simulation.
