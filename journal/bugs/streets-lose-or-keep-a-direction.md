# Tables of streets lost directions, or kept those that they ruled out

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of the clients.
- **How it showed:** The documented command loaded 57 of 99 edges from OSMnx's GeoPackage. `--one-way` dropped a column with the way back's time. A street that became one-way kept its way back. Python's `repeats="last"` took an older row. A general Matrix Market file went into an undirected graph, and DIMACS's `p edge` into a directed one. A 0 in a sparse array kept its pair.
- **Cause:** A column `osmid`, or either flag, turned the check of all other columns off. A direction without an edge was left out and not deleted. Python sent all ways forth before all ways back. Only two of the formats' four mismatches were checked.
- **Fix:** The check always runs, and both flags may be given. Only OSMnx's exact header (`u`, `v`, `osmid`, no second pair of ends) in a directed graph lets `--ignore-rest` cover `oneway`. Directions that some row rules out and none has are deleted after the last row: in place, the deletes of `1,2,yes` and `2,1,yes` would undo each other. A general matrix goes into an undirected graph only if it is symmetric or one triangle.
- **Cost:** With either flag, `load` keeps a key of 16 bytes for each direction and an update for each closed one, and the deletes count as rows.
- **Test:** The cases in `readings.txt`, `a_direction_that_no_row_has_is_deleted_last`, `no_graph_format_loses_or_gains_a_direction`, `test_a_street_that_becomes_one_way_loses_its_way_back` and the one after it.
