# `restore` took a cluster with unpublished updates for empty, and dropped them

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** The target had acknowledged 1,000 edges in an open batch. The backup's `compat` was weighted, so `restore`
dropped the target's, and succeeded.

**Cause.** It judged by the count of edges in the newest result.

**Fix.** It asks the log too. A graph is empty only without unpublished updates, sources, edges and capacities. All are looked at
before any is dropped, and the log refuses the drop if the graph has been written to since.

**Cost.** None.

**Test.** `test_a_restore_refuses_what_is_saved_though_no_edge_shows` in `python/tests/test_whole_backups.py`.
