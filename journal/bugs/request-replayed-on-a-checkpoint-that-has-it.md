# A forced recovery replayed a request on a checkpoint that already had it

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A developer found it by reading, as what was left of [an earlier bug](replayed-request-loses-its-position.md), and then in the ledger and the simulation.
The surviving log ended in a deposed leader's close and a request. The next leader had taken that request again, and another, before it closed the same batch. The graph adopted that batch's
checkpoint and replayed the request on it. A connector's records were applied twice, which can end a claim. It also happened to a producer, and there an edge that had been deleted came back for good.

**Cause.** A checkpoint was taken to be that of the log's job because it had the same batch. Only a result proves that. The sources' positions cannot tell either: they also differ in logs whose end
was acknowledged, as a source may move without updates before a late checkpoint or a move.

**Fix.** The ledger keeps a running hash of each graph's requests, and notes it with each job. The first cell writes it into the checkpoint. If that differs from the job's, the close was never
committed, and so nothing after it was. The graph then takes the checkpoint and its positions in place of all that the log has, as it does for a batch that the log has never closed.

**Cost.** Four bytes in a job, in an order for a checkpoint and in its file, which changes the wire and the data folder. A request that is dropped was never acknowledged, and [its
repeat is applied](repeat-of-a-dropped-request.md). Two different histories have the same hash once in four billion times, and the request is then replayed as before.

**Test.** `a_request_that_the_adopted_checkpoint_has_is_not_replayed` and `an_acknowledged_request_is_replayed_however_late_the_adopted_checkpoint_was_ordered` in `log/cluster-state/tests/cluster_state/sources.rs`, which now take what a checkpoint says from a second ledger.
`any_order.rs` checks that only the requests decide the hash. `a_write_that_was_never_committed_is_not_replayed_…` in `sim/tests/adopted`.
