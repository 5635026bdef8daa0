# A restore into an equal cluster lost an edge, and said that all was well

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A graph had the edges (`mix(n)`, `mix(!n)`) for n from 1 to 72,000, and its cluster was over half full. The restored graph had 71,999.

**Cause.** Such a restore ends each graph with a delete, which hands back the room that was kept for it. The edge was made from the number of edges
by `mix`, as a generator of ids might make one, and it was deleted after the digest had been checked.

**Fix.** The edge is made from the graph's digest, and the digest is checked after the last write.

**Cost.** None.

**Test.** `test_the_delete_that_ends_the_restore_of_a_graph_takes_none_of_its_edges` in `python/tests/test_whole_backups.py`.
