# After a forced recovery, a repeated write was acknowledged although it was in no result

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes. A leader that was cut off took a write, and answered nothing. A recovery from its log adopted the others' checkpoint. The producer's repeat got 200, and the edge never appeared.

**Found by.** A tester who was trying to break [an earlier fix](request-replayed-on-a-checkpoint-that-has-it.md), which had added one such case.

**Cause.** The checkpoint takes the place of all the graph's requests, but the ledger still remembered them as applied.

**Fix.** If such a request's batch has no result in the log, its repeat is applied. So it is whatever its batch, if the checkpoint is from after an earlier recovery, as a second tester showed.
A third showed that this must then stay so through later recoveries.

**Cost.** Nothing tells whether the checkpoint has that request, so it may be applied twice. So may one that only the lost log knew of, and any that is sent again under a new name, as the manual asks.

**Test.** `a_repeat_is_applied_if_an_adopted_checkpoint_may_lack_the_request_and_only_then` and the one after it in `log/cluster-state/tests/cluster_state/adoption.rs`.
