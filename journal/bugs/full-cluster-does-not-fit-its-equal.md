# The backup of a nearly full cluster with several graphs did not fit an equal one

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** Eight graphs filled three nodes. In about four of ten attempts the restore into three equal nodes ended in 507.

**Cause.** A cell is on one node, so many graphs are a packing problem with 3% to spare. The first cluster solves it by growing into whatever room
is left. A restore placed each graph without knowing the later ones. Other orders were no better: of four backups, three fitted graph by graph,
one with all graphs created first, and none with the largest first. Moving cells before a 507 would be a search, which can fail too.

**Fix.** The first cluster's packing is used again. A backup of a cluster that is over half full notes each graph's grid, nodes and memory. If
the workers are the same, the restore creates all graphs that way first, and the ledger keeps each one's room until it is whole. Nothing moves for
balance meanwhile. A graph that needs more under its new hash meets the limit itself, and gets another hash. A graph waits for its own
nodes: at first it took others while those still held the room of the dropped `compat`, and four of seven mixed clusters did not fit.

**Cost.** A part in such backups, which earlier programs ignore. A field in the `PUT`, in the log's entry and in the ledger. The restore drops an
empty `compat` and `routes`, and creates them again if the backup has them. Backups of earlier programs are restored as before, and may not fit.

**Test.** `the_graphs_of_a_full_cluster_fit_an_equal_one` and the two after it in
`crates/sim/tests/moves/room.rs`, and `test_the_graphs_of_a_full_cluster_are_put_where_they_were` in `python/tests/test_whole_backups.py`.
