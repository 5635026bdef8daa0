# Behind a long queue of manual batches, a write got 429 for minutes

**How it showed.** The simulation's `--dispatchers` seeds 25089, 26779 and 28539 end with "a request is never saved". Each has manual batches, 150 ms a round,
and a client that closes about three batches for each one that can be published, for as long as any write is refused. With twenty times the patience all three pass,
in 500 to 700 simulated seconds.

**Cause.** The write waits for a checkpoint, to cut the log, or for the result of inserts that have reserved the room. Either comes after all batches that were closed before it. In all three runs
256 are waiting, which is the cap. Each must be published, which takes 0.9 s there.

**Fix.** None, as no promise is broken. The write is not acknowledged, 429 says truly that the cluster is behind, results keep coming, and the status is unhealthy once a saved
update has waited 30 s. A shorter queue would refuse the closes in place of the writes. Holding the simulation's closer back was tried, and undone, as it eased the workload.
Holding closes while a write is being refused was undone too, as no test showed a gain. Those seeds now pass with no fix for this. [The limits](../../docs/limits.md) say what to do.

**Cost.** None.

**Test.** `a_write_does_not_wait_long_for_the_manual_batches_that_were_queued_before_it` is expected to fail. `the_cluster_is_not_healthy_while_an_update_has_waited_half_a_minute` in `crates/testing/sim/tests/closes.rs` shows that such a queue drains at that pace, and that the status tells of it.
