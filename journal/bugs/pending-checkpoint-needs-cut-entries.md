# After a forced recovery from a log that ended at its cut, a graph took writes and never published

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes, in 5 runs of 5 on slow disks. The surviving node had lost its entries, and its newest checkpoint was damaged. Nodes that were named as lost had a sound copy.

**Found by.** A tester who was trying to break [an earlier fix](log-ends-at-its-cut.md).

**Cause.** That fix passed over the graph's stable checkpoint if the entries after it were gone. It still took one that had been pending at the cut, and that needed some of those too.

**Fix.** No checkpoint is taken on which an entry at or before the cut would have to be replayed.

**Cost.** None.

**Test.** `a_checkpoint_that_was_pending_at_the_cut_is_not_taken_without_the_updates_after_it` in `log/cluster-state/tests/cluster_state/adoption.rs`.
