# A copied row with a bad weight deleted the edge of its reverse row

> Area: connectors and the chart. Status: fixed.

**How it showed.** A tester of the connectors fed an undirected graph with `--rejects` from the rows (1, 2, 5) and (2, 1, null). The edge was missing, also with 0.2.0.

**Cause.** The copy deletes the edge of such a row, as an earlier copy may have saved it. Only the stream asked for the reverse row first.

**Fix.** The copy asks too.

**Cost.** A connection and a query for each request that has such a row. If the query waits 2 s for a lock, the session begins again.

**Test.** `test_a_copied_row_with_a_bad_weight_leaves_the_edge_of_its_reverse`.
