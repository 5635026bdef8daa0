# With text ids, ties at rank 10,000 were cut by hash

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** Testers of betweenness, of the gateway and of moves.

**How it showed.** The exact ranking of a full mesh of 200 named depots lacked 705 of its first 1,000 edges.

**Cause.** The cells kept 10,000 by their numbers, which are hashes. The gateway could sort only those by name.

**Fix.** Every cell of such a graph has all names. The layer for text ids now shows them to the measure (`Cell::use_names`), which from format 16 decides by them which equal scores to keep.

**Cost.** Four look-ups of a name for each comparison of equal scores.

**Test.** `a_full_mesh_lists_the_edges_whose_names_come_first` (`measures/betweenness/tests/ties.rs`).
