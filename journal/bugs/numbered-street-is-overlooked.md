# Python overlooked a closed way if numbers went into a graph with text ids

> Area: backups, the commands and Python. Status: fixed.

**Found by** an outside test of [`closed_ways`](streets-lose-or-keep-a-direction.md), before that was released.

**How it showed.** A street between the vertices 1 and 2 became one-way, and its way back stayed without a word. `load` refused the same table.

**Cause.** The graph lists its ids as text, and they were compared with the table's numbers.

**Fix.** Both are compared as text.

**Test.** `test_a_numbered_street_of_a_graph_with_text_ids_is_not_overlooked` in `python/tests/test_readings.py`.
