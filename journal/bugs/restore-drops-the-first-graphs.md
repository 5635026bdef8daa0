# Restoring one graph dropped `compat` and `routes`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** One graph of a cluster that was over half full was backed up with `--graph`, and restored. The cluster's empty `compat` and `routes`
were gone afterwards, and writes to them got 404.

**Cause.** To [lay the graphs out as they were](full-cluster-does-not-fit-its-equal.md), a restore drops those two, and creates the backup's.
A backup of some graphs had such layouts too.

**Fix.** Only a backup of all graphs has them.

**Cost.** The graphs of any other are placed one by one, wherever there is room.

**Test.** `test_restoring_one_graph_of_a_full_cluster_leaves_the_others_alone` in `python/tests/test_whole_backups.py`.
