# After a forced recovery, a repeated write was applied twice

> Area: requests and claims. Status: fixed in part.

**Found by** a reader of [an earlier fix](repeat-of-a-dropped-request.md), whose cost admitted it.

**How it showed.** On three nodes. A producer inserted an edge while one log node was down, and another client deleted it. A recovery from that node's
log adopted a checkpoint with both. The producer's repeat got a new receipt, and the edge was back.

**Cause.** Only the log remembered producers. A checkpoint did not say which of their requests it had.

**Fix.** From format 16 each graph keeps the latest request of its last 128 producers, and its checkpoints carry those. A recovery takes them over
with the checkpoint, and for an hour an exact repeat gets its old receipt.

They are not put into the table of producers. A record of request 10 from one graph's checkpoint would hide that request 9, for another graph, is lost.
So the next request still gets 409, unless the kept one closes the gap.

Claims were left out at first, as their outcome is read from a result that is lost. So a repeat booked a pair again that had been released. They are now kept too,
and the gateway answers from the newest result, as it does when the first answer has expired.
A tester of the fixes found that 130 claims then pushed every writer out. So they have 128 places of their own (`claims_push_no_write_out_of_a_checkpoint`).
The checkpoint at first had both in one list, which the first write after a recovery cut short. It now keeps them apart (`a_write_after_a_recovery_pushes_no_adopted_claim_out`).

A checkpoint also says whether any producer of the last hour was pushed out. The tickets after such a recovery show that. Both clients then end a request that was in doubt with `Forgotten`,
even one that was never applied. Only a client knows which of its requests is a repeat.

| other option | why not |
|---|---|
| refuse every request with an old ticket | it hits new requests too, and a client of 0.2.0 would never get a new ticket |
| a Bloom filter of the older producers | at a size that fits, it is full after some thousands, and then refuses new names for an hour |

**Left.** Older producers, if the repeat comes from something that has no ticket from before the recovery. [Later writers](later-writers-push-adopted-records-out.md) push none out.
To tell those from new requests takes a record of each. The whole table takes up to 2.7 MB. Every checkpoint of every graph would hold it, and so would the cluster state for each pending one,
where the log's share of memory is used up already.

That was then tried (3b61c100), with no limit on a graph's records. The failing test passed. But a cluster state at every cap grew from 5.6 MB to 8.3 MB in memory, against a share of 6 MiB for the whole log, and from 4.9 MB to 6.8 MB saved.
A forced recovery must also put all adopted records into one entry of at most 3 MiB. Records beside the checkpoint, which the cluster state never holds, would need a lookup on the workers' disks for each write after a recovery.

**Cost.** The first cell of a graph with producers asks a log node once for each checkpoint, as it did for sources. Up to 6 kB in a checkpoint, and 16 kB a graph in the cluster state.

**Test.** `test_a_write_that_only_a_checkpoint_has_kept_is_not_applied_twice` in `python/tests/test_whole_restores.py`, and `a_request_that_only_the_adopted_checkpoint_has_is_not_applied_again`
in `crates/log/cluster-state/tests/cluster_state/adoption.rs`. `a_checkpoint_knows_the_last_request_of_every_producer` is expected to fail.
For claims, `a_claim_that_only_a_checkpoint_has_kept_is_not_judged_again` in the simulation. For tickets, `test_a_client_repeats_no_write_that_a_recovery_may_have_kept_and_forgotten`
and the Rust client's `a_write_in_doubt_is_not_repeated_after_a_recovery_that_has_forgotten_requests`.
