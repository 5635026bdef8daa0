# Vertices without open edges made a job of betweenness quadratic

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** An outside test of betweenness found it. 600,000 declared vertices with 396 roads had no result after 130 s.

**Cause.** A search passes every vertex of the fringe, but the estimate charged nothing for one without a hop. So all n sources seemed affordable.

**Fix.** No search starts from such a vertex, as it reaches nothing. If m of n vertices have an edge, m/n of the sources then cost n each, which is the estimate again. Charging for lone vertices, or numbering them last, would have changed which sources are drawn, and needed a new format. This changes no result. The first sampled source is still searched, as that measures the disk.

**Cost.** None.

**Test.** `no_search_starts_from_a_lone_or_closed_vertex` counts the searches.
