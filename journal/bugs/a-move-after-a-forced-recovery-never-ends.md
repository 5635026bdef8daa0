# A move that began just after a forced recovery could never end

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** By reading, and then in the ledger's test. A graph adopts a checkpoint that is later than all that the surviving log knows, and under
manual batches no job follows until a client closes one. The ledger would begin a move meanwhile.

**Cause.** Old cells export when they have finished the graph's newest job. These start from beyond it, so they never would, and no other graph could move either.

**Fix.** Such a graph begins no move until it has had its next job.

**Cost.** None.

**Test.** `a_graph_whose_cells_have_adopted_a_later_checkpoint_moves_only_after_their_next_job` in `crates/log/cluster-state/tests/cluster_state/migration.rs`.
