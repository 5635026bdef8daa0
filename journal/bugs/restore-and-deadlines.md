# Restores went wrong beside deadlines, other writers and manual batches

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Restored edges vanished from a graph that had only deadlines. Edges that had to go with their claims stayed. `--again` failed for ever once
a deadline had run out, and merged a backup into a graph in use. Under manual batches, a restore gave up when the leader died, and left its sources in an open batch.

**Cause.** A restore knew a graph only by its edges and digest. It sent `delete_on_release` after the deadlines, and never repeated a close.

**Fix.** A graph's state says whether it has deadlines, and has the mark of the restore that wrote to it last. That mark names the backup and the stage.
`--again` refuses any other graph before it changes anything, and does not fill one again that has passed its proof. A source could have held the mark,
but a cluster has room for 128 of those and for 256 graphs. `delete_on_release` is sent first, closes are repeated, and one follows the sources.

**Cost.** The parts with deadlines are read twice. A restore that was interrupted before the cluster had format 16 cannot be taken up: drop its graphs.

**Test.** `a_graph_with_running_deadlines_is_not_empty`, and `python/tests/test_whole_restores.py`.
