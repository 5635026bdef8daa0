# A graph got 507 until another graph on its nodes was given more edges, and moved

**How it showed.** A tester found it, on real processes. Five nodes of 64 MiB, and no fault. With 300,000 lone edges in `compat`, `routes` got 507 at 440,000, and kept
getting it. After 20,000 more edges for `compat`, that graph moved from four cells to two, and `routes` took another 40,000. Nothing was lost.

**Cause.** Only the graph that was refused looked for another grid. The two had seven cells on five nodes, and it was the other one that could leave the nodes which they shared.

**Fix.** A refusal also offers moves to the other graphs (`Reason::MakesWayFor`), after those of the refused one. All of this must hold:

- Without the other graph, the tightest cell of the refused one has a twentieth more room.
- The new grid has fewer cells, and is placed only on workers that run no cell of the refused graph. So the gain is real, and the same move is not offered twice.
- The other graph loses no capacity. Moving back would have to gain it a twentieth, so it stays.
- No restore is under way, as that puts graphs where they were.

The move is counted, placed and admitted like any other, so no node gets more than its room. If the count shows that it does not fit, or shows nothing, the insert gets 507.

**What is left.** The leader looks one move ahead. It finds no room that takes two moves, or that the other graph would lose by. Nor does it hold up the other graph's writers
to count it, so under a heavy load on that graph the 507 may still come early.

**Cost.** A graph's results may pause for a count and a move because another graph is full. The refused insert gets 429 for that long. No format has changed.

**Test.** `a_graph_is_not_full_while_its_neighbour_can_make_way` (`roundhouse/tests/contract/growth.rs`). Without the fix `compat` keeps its four cells.
