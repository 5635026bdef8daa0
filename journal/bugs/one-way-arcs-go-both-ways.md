# `load` made one-way streets two-way

- **Found by** a tester of the clients, as a lead.
- **How it showed:** DIMACS's arcs went into an undirected graph with status 0. Python refuses such a graph of NetworkX.
- **Cause:** Nothing read what the file said of directions.
- **Fix:** `load` first looks whether every arc has its reverse, and otherwise asks for `--directed` or `--repeats`. A road map that lists both directions loads as before.
- **Cost:** Such a file is read once or twice more, with 8 bytes an arc. A pipe fails only at its end, when its rows are saved.
- **Test:** `one_way_edges_go_into_an_undirected_graph_only_if_that_is_asked_for`
