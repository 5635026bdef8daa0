# Python saved other edges than it was given

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `insert(graph, frame.to_dict())` saved the frame's index as both ends. So did `itertuples()` on a weighted
graph, with the real `dst` as the weight. A dict of weights by edge lost its weights, as did `weight=` with a NetworkX graph where
the graph has none. Of parallel edges, or of two columns with one name, the last won. Rows whose `op` said `delete` were inserted,
and the nodes `17` and `"17"` of one side became one.

**Cause.** Whatever could be iterated was taken for a column or for rows, and what did not fit was passed over.

**Fix.** Each of these raises before anything is sent. Named tuples with the fields `src` and `dst` are read by those names.

**Cost.** None.

**Test.** `test_input_is_saved_exactly_or_not_at_all` in `python/tests/test_tables.py`.
