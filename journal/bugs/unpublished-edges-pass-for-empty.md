# From-postgres took a graph for empty whose edges were not published yet

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading, and then under manual batches: the connector took its snapshot, and the graph kept edges that the table never
had.

**Cause.** It counted the edges of the newest result only.

**Fix.** It also asks the log whether the graph has updates that no result shows yet.

**Cost.** None.

**Test.** `test_a_graph_with_unpublished_edges_is_not_empty` in `python/tests/packaged/test_postgres_stops.py`.
