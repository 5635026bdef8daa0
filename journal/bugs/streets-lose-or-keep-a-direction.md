# Tables of streets lost directions, or kept those that they ruled out

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of the clients.
- **How it showed:** The documented command loaded 57 of 99 edges from OSMnx's GeoPackage. `--one-way` dropped a column with the way back's time. A street that became one-way kept its way back. Python's `repeats="last"` took an older row. A general Matrix Market file went into an undirected graph, and DIMACS's `p edge` into a directed one. A 0 in a sparse array kept its pair.
- **Cause:** A column `osmid`, or either flag, turned the check of all other columns off. A direction without an edge was left out and not deleted. Python sent all ways forth before all ways back. Only two of the formats' four mismatches were checked.
- **Fix:** The check always runs, and both flags may be given. Only OSMnx's exact header (`u`, `v`, `osmid`, no second pair of ends) in a directed graph lets `--ignore-rest` cover `oneway`. Directions that some row rules out and none has are dealt with apart from the rows: in place, the deletes of `1,2,yes` and `2,1,yes` would undo each other. A general matrix goes into an undirected graph only if it is symmetric or one triangle.
- **A first fix deleted too much,** as a tester found. It counted a sparse array's stored zeros in `delete`, with `weight=False` and in the padding of BSR, which removed edges and their claims. Those zeros now count only as inserted weights, or with costs, as in 0.4.0.
- **A second tester found** that `1,2,yes` in one file or chunk and `2,1,yes` in the next then left one edge, without a word, where 0.4.0 left two. The row `2,1,yes` is the same whether the edge from 1 to 2 is its own old way back or the other carriageway. The graph cannot tell either: with only that edge the street may have been turned round, and with both, one of two files may be loaded again.
- **So the user says,** with `--closed-ways` or `closed_ways=`, but only where it matters. Without that word, each direction that is ruled out is looked up, once a result shows the graph's earlier updates. If the graph has one, the write is refused before anything is saved. A pipe is judged at its end.
- **Rejected:** Deleting always, or never, loses one case in silence. Asking for the flag whenever the graph has edges stops every load in chunks that 0.4.0 got right.
- **Cost:** With either flag, `load` keeps a key of 16 bytes for each direction and an update for each closed one. Into a graph that has had updates, and without the user's word, it reads a file twice, waits for a result, and makes a request for each vertex with a closed direction. It refuses if no result comes in 30 s, as in an open manual batch.
- **Test:** The cases in `readings.txt`, `a_direction_that_no_row_has_is_deleted_last_if_that_is_asked_for`, `no_graph_format_loses_or_gains_a_direction`, `test_a_street_that_becomes_one_way_loses_its_way_back` and the five after it.
