# `load` made one-way streets two-way

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients, as a lead.
- **How it showed:** DIMACS's arcs went into an undirected graph with status 0. Python refuses such a graph of NetworkX.
- **Cause:** Nothing read what the file said of directions.
- **Fix:** `load` first looks whether only some arcs have a reverse, and then asks for `--directed` or `--repeats`. A road map that lists both directions loads as before. So does a file with no reverse at all, which is how people list an undirected graph; the first fix refused that.
- **Cost:** Such a file is read once or twice more, with 8 bytes an arc. A pipe fails only at its end, when its rows are saved.
- **Test:** `one_way_edges_go_into_an_undirected_graph_only_if_that_is_asked_for`
