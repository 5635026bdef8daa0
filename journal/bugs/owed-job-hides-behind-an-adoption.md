# Under manual batches, a graph could adopt a checkpoint and never publish again

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In a random search on the ledger alone. A graph had halted and was owed a job when a second recovery was forced.

**Cause.** The entry that adopted the checkpoint also closed the owed batch. Relays start after that entry, so they never heard of its job.

**Fix.** An adoption closes no owed batch. The entry that begins the generation does.

**Cost.** None.

**Test.** `a_halted_graphs_relays_are_fed_the_job_that_it_was_owed_once_it_adopts_a_checkpoint` in `log/cluster-state/tests/cluster_state/adoption.rs`.
