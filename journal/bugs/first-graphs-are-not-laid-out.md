# `restore` ignored the layouts in a backup of only `compat` and `routes`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** On five real nodes of 24 MiB, a full cluster's backup never fitted its equal: 507 at 168,300 of 169,400 edges. The backup was unharmed.

**Found by.** A tester who was trying to break [an earlier fix](smallest-nodes-keep-no-room.md), which brought it out.

**Cause.** The graphs were put where they had been only if one of them was missing, so that a write token would do. A new cluster has those two.

**Fix.** They are dropped and laid out then too, if the token allows it.
No graph is laid out while a worker is silent: a tester showed that the restore then dropped both, and waited for their places until it failed.
The same tester found that a token for only some graphs could restore no backup that has layouts. It now does without them.
A third found that this at first held for any silent node, and not if a graph was missing. A fourth found that it then no longer waited for a worker that was about to return. It waits 15 s.

**What is left.** A worker that dies just as the restore begins is not silent yet. The restore may then fail as described, and `--again` finishes it.

**Cost.** The two get new ids in such a restore.

**Test.** `test_the_graphs_of_a_full_cluster_are_put_where_they_were[compat]` in `python/tests/test_whole_backups.py`,
`test_the_first_graphs_are_left_where_they_are_while_a_worker_is_down` and the one after it, the last in `test_keys.py`, and the last in `tools/backup/src/restore.rs`.
