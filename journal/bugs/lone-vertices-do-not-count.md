# Vertices without an edge do not count in betweenness

**How it showed.** The middle of a path of five, beside five lone vertices, scored 0.4. Over all ten it has 0.089. Nothing said that five were left out.

**Cause.** A graph is a set of edges. No update adds a vertex, and a score is divided by n(n − 1) of those that have an edge.

**What is done.** Python warns, for a NetworkX graph or a square sparse array, and gives the exact factor. The ranks were always right.

**Why it stays.** The client cannot mend it:

| option | why not |
|---|---|
| Scale the scores in the client that inserted the graph | Other clients and the console would get other scores for the same batch |
| Join the lone vertices by edges of their own | That changes the graph's edges and its digest, and cannot express a single lone vertex |
| Refuse such a graph | Most random graphs and many maps have a lone vertex, and their ranks are right |

It takes an update that adds a vertex, and so a change to the contract, the log, the digests and backups.
`load` does not compare the vertices that DIMACS and Matrix Market announce with those that it has read.

**Tests.** `test_the_factor_for_lone_vertices_gives_the_scores_of_the_whole_graph`. `test_lone_vertices_count_in_the_scores` is expected to fail.
