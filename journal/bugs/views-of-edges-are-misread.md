# Python misread NetworkX's views of edges

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** `G.edges(data=True)` and `G.edges(node)` ignored `bipartite`, so carriers became loads, and a delete of one carrier's edges deleted nothing. No view kept its graph's directions.
And `create="betweenness"` refused a `DiGraph` with a one-way edge.

**Cause.** Only the sides of `G.edges` itself were looked up. A new graph's definition was tried without directions.

**Fix.** Every view takes its sides and directions from its graph, in one place. The definition is tried with the rows' directions.
At first a view was read as strictly as a whole graph. A tester of the fixes found that this refused graphs with one side labelled, and ignored `src=` and `dst=`. Now a pair is only turned round, where a label says so and no ends are chosen.

**Cost.** A program that wants a view's tuples as they come must give `list(view)`.

**Test.** `test_a_view_of_edges_is_read_as_its_network_is`, `test_the_edges_of_one_carrier_are_deleted` and `test_one_way_edges_create_a_directed_graph`.
