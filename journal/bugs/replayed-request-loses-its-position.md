# After a forced recovery, a source went back before a request that the log then replayed

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** By reading, and then in the ledger's tests. A graph adopts the checkpoint of a batch that the surviving log has closed and has no result of. The log's later requests
run on top of it. If the log did not know the positions at that batch, or had others for any source, all sources went back to the checkpoint's. A connector then sent those requests again.
If the checkpoint was further on than the replayed request, old records overwrote newer ones for good.

**Cause.** The positions were taken or left all together, whatever was still to be replayed.

**Fix.** A source whose latest request is replayed keeps that request's position. Its earlier ones were all committed, as only a receipt tells the next version, so the position is never ahead of the graph.

The checkpoint itself may have that request, which is [another bug](request-replayed-on-a-checkpoint-that-has-it.md).

**Cost.** None.

**Test.** `a_request_that_is_replayed_after_an_adopted_checkpoint_keeps_its_position` in `log/cluster-state/tests/cluster_state/sources.rs`.
`a_position_that_was_never_committed_…` had a request follow one that was never committed, which no client can send. It now leaves that out.
