# A graph got 507 until another graph on its nodes was given more edges, and moved

> Area: betweenness, and graphs that fail. Status: fixed in part.

**How it showed.** A tester found it, on real processes. Five nodes of 64 MiB, and no fault. With 300,000 lone edges in `compat`, `routes` got 507 at 440,000, and kept
getting it. After 20,000 more edges for `compat`, that graph moved from four cells to two, and `routes` took another 40,000. Nothing was lost.
After a first fix, a tester met it again on eight nodes: `routes` got 507 at 840,000 edges, and took 1,280,000 once `compat` had moved.

**Cause.** Only the graph that was refused looked for another grid. The two had seven cells on five nodes, and it was the other one that could leave the nodes which they shared.
The first fix kept the other graph off all nodes of the refused one. That left it nowhere to go if the refused one had a cell on every worker, though only the tightest mattered.

**Fix.** A refusal also offers moves to the other graphs (`Reason::MakesWayFor`), after those of the refused one. All of this must hold:

- Without the other graph, the tightest cell of the refused one has a twentieth more room.
- The new grid has fewer cells, and is placed as if every cell of the refused graph claimed that twentieth already. So the gain is real, and the same move is not offered twice.
- The other graph loses no capacity, or may do so by the rule below. Moving back would have to gain it a twentieth, so it stays.
- No restore is under way, as that puts graphs where they were.

The move is counted, placed and admitted like any other, so no node gets more than its room. If the count shows that it does not fit, or shows nothing, the insert gets 507.

**Giving capacity up.** At first no graph lost capacity for another, lest the two take turns for ever. So a small graph that had spread kept its nodes, and what fitted
depended on which graph was written first. Now a graph that has moved before gives way to one that is *nearly full*, which means that it could not grow by an eighth.
Three rules keep the two from taking turns:

- One large request is no reason. The other graph would spread again before it was retried.
- The other graph must fit its smaller grid with an eighth to spare.
- A graph that spreads without need leaves each neighbour room to grow by an eighth.

The first try let any graph give capacity up. Then a graph that filled the cluster changed the layouts of the empty ones that it began with,
which `a_drop_gives_back_all_the_room_of_a_full_cluster` caught.

A second try let only graphs shrink that had never been written to (515ccfae). That won back the quarter of the edges which they cost on the smallest nodes.
But the same test showed that one of them shrank only when the cluster was filled a second time, so its room depended on its past. It was taken out.

**What is left.** The leader looks one move ahead, and finds no room that takes two. A graph on its first layout gives up no capacity. Nor does the leader hold up the other graph's writers
to count it, so under a heavy load on that graph the 507 may still come early.

**Cost.** A graph's results may pause for a count and a move because another graph is full. The refused insert gets 429 for that long. No format has changed.

**Test.** `a_graph_is_not_full_while_its_neighbour_can_make_way` (`tools/roundhouse/tests/contract/growth.rs`). Without the fix `compat` keeps its four cells.
`a_graph_on_every_node_is_not_full_while_its_neighbour_can_leave_the_tightest` (`sim/tests/graphs/moves/neighbours.rs`) is the case of eight nodes,
and `two_graphs_fit_whichever_is_written_first` beside it that of a graph which gives capacity up.
