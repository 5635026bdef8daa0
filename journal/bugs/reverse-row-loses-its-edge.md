# In an undirected graph, deleting one direction's row took the other's edge

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** A transaction inserted (2, 3) and deleted (3, 2). The edge went.

**Cause.** A unique index on the ends was taken for one row an edge.

**Fix.** Before deletes are saved, the table is asked for their reverse rows. Requiring a `CHECK`, or refusing rows with the greater end first, would have stopped sound feeds.

**Test.** `test_an_undirected_edge_stays_while_either_direction_has_a_row`.

**Cost.** For an undirected graph: one more connection, one lookup for each request with deletes, and a wait until each commit can be seen.
