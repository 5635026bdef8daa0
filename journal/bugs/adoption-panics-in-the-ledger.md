# A forced recovery could make every log node panic at every start

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the ledger's fuzzer, once it had forced recoveries. It takes a log that ends in a move which was never committed, and a lost history
that made the same move at an earlier batch.

**Cause.** The graph adopted a checkpoint from before its layout's first job, and looked for the entry that had closed it.

**Fix.** Such a checkpoint is passed over.

**Cost.** If the graph has no other, it is stranded.

**Test.** `no_forced_recovery_from_whatever_checkpoints_are_left_breaks_the_cluster_state` in `log/cluster-state/tests/cluster_state/any_order.rs`.
