# Vertices without an edge did not count in betweenness

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** The middle of a path of five, beside five lone vertices, scored 0.4. Over all ten it has 0.089. At first nothing said that five were left out, and later only a warning in Python.

**Cause.** A graph was a set of edges. No update added a vertex, and a score was divided by n(n − 1) of those that had an edge.

**Fix.** The update `insert_vertex` makes a vertex count until it is deleted. Python sends it for the lone vertices of a NetworkX graph or a square sparse array, and `load` for those that DIMACS or Matrix Market announce.

A store keeps it as a closed loop. So it is reserved for, moved, backed up, added to the digest and handed to a what-if as a closed edge is, and no search follows it.

| option | why not |
|---|---|
| Scale the scores in the client that inserted the graph | Other clients and the console would get other scores for the same batch |
| A count of further vertices in the graph's definition | It would be wrong as soon as one of them got an edge |
| A mark in the directory | That is derived from the stores, and would have needed its own way through moves and backups |

**Cost.** Such a vertex takes the memory of an edge.

**Tests.** `test_lone_vertices_count_in_the_scores`, `test_lone_vertices_outlast_a_backup`, `the_vertices_that_a_file_announces_count_in_betweenness`, and the mixes of updates in `tests/freight.rs`.
