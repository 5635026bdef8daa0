# A backup of 256 graphs did not restore, and `--again` failed on a graph that was whole

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** The target's own empty `compat` and `routes` counted towards the cap. And a full cluster refused the edges that
a second run sent again.

**Cause.** Graphs were created beside whatever was there, and a second run sent everything.

**Fix.** If there is no room for a graph, an empty first graph that the backup lacks is dropped. A second run sends no edges to a
graph that gives its digest. That a full cluster with several graphs did not fit its equal has
[an entry of its own](full-cluster-does-not-fit-its-equal.md).

**Cost.** None.

**Test.** `test_the_most_graphs_restore_beside_a_new_clusters_own`, and the one after it, in `python/tests/test_whole_backups.py`.
