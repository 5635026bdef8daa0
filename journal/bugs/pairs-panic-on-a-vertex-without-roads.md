# A vertex without an open edge could stop a graph that is searched by pairs

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** The test of inserted vertices. No release has it, as closures are new.

**How it showed.** A job panicked with an index out of bounds, which stops its graph.

**Cause.** The line from which pairs are drawn puts a vertex of low degree beside its first neighbour. One that had none took the next vertex's, and the last had no next.

**Fix.** Such a vertex hangs from the root.

**Test.** `pairs_are_drawn_among_vertices_whose_edges_are_all_closed`.
