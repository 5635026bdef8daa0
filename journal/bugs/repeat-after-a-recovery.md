# After a forced recovery, a repeated write was applied twice

**Found by** a reader of [an earlier fix](repeat-of-a-dropped-request.md), whose cost admitted it.

**How it showed.** On three nodes. A producer inserted an edge while one log node was down, and another client deleted it. A recovery from that node's
log adopted a checkpoint with both. The producer's repeat got a new receipt, and the edge was back.

**Cause.** Only the log remembered producers. A checkpoint did not say which of their requests it had.

**Fix.** From format 16 each graph keeps the latest request of its last 128 producers, and its checkpoints carry those. A recovery takes them over
with the checkpoint, and for an hour an exact repeat gets its old receipt.

They are not put into the table of producers. A record of request 10 from one graph's checkpoint would hide that request 9, for another graph, is lost.
So the next request still gets 409, unless the kept one closes the gap.

**Left.** Older producers. The whole table takes up to 2.7 MB. Every checkpoint of every graph would hold it, and so would the cluster state for each pending one,
where the log's share of memory is used up already. And claims: their outcome is read from a result that is lost, so they are judged again.

**Cost.** The first cell of a graph with producers asks a log node once for each checkpoint, as it did for sources. Up to 3 kB in a checkpoint, and 8 kB a graph in the cluster state.

**Test.** `test_a_write_that_only_a_checkpoint_has_kept_is_not_applied_twice` in `python/tests/test_whole_restores.py`, and `a_request_that_only_the_adopted_checkpoint_has_is_not_applied_again`
in `crates/log/cluster-state/tests/cluster_state/adoption.rs`. The one after that is expected to fail.
