# After a forced recovery, a graph could get another graph's edges, or none

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the ledger alone, with a log that ends in a move which was never committed. The lost history had given that layout's number to another graph.
A random search also stranded graphs in a second recovery, from a log that the first had given up.

**Cause.** Checkpoints were matched to graphs by the numbers of layouts, which only a committed entry fixes.

**Fix.** They are matched by the noted name, id, definition and first batch, and may be of any layout. A move that is under way begins its import again under a
number of the new generation. A graph that had halted runs again once it has adopted a checkpoint: under manual batches it never got another job.

[The rarer cases](uncommitted-entry-hides-a-checkpoint.md) were mended later.

**Cost.** A move that a recovery interrupts imports twice.

**Test.** `a_move_that_was_never_committed_…` and the three after it, in `log/cluster-state/tests/cluster_state/adoption.rs`.
