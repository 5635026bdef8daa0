# A salvage put one history's log on another's checkpoint

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** The log nodes ran on old copies until a returning witness stopped them. `salvage` then failed by its digest, also with `--accept-data-loss`.
If the witness had deleted its checkpoints, it ended with 0 and no warning.

**Cause.** Both histories had used the same batch numbers, and any checkpoint of a batch that the log had published passed for the log's own. Nothing looked at the noted rollback.

**Fix.** A rollback counts as a loss. Only the checkpoints that the log calls stable are then used, as in a forced recovery. The salvage also reads each folder's bookmark,
so it finds a rollback whose witness has never returned.

**Cost.** None.

**Test.** `a_salvage_of_a_cluster_that_has_run_on_old_copies_…` in `sim`.
