# A claim was granted in a history that had gone back

> Area: requests and claims. Status: fixed.

**How it showed.** All disks were put back from a snapshot. A client that had seen batch 12 failed on every read, but its claim was granted at batch 3.
So a dispatcher that only claims could book a load again.

**Cause.** Both clients noted a claim's batch, and compared only those of reads.

**Fix.** A claim or a write lands no earlier than any batch that was shown before it was first sent, so an earlier one is an error.
That exempts a named producer, whose earlier run may have sent it. The answers also name the history, and a claim's has its result's fingerprint.

**Later.** The first such request was still applied, since the client learned from its answer. [Bookmarks](../histories.md) now have it refused.

**Tests.** `a_claim_that_is_judged_before_a_batch_already_seen_fails_unless_it_may_be_a_repeat` and `test_a_dispatcher_is_not_granted_a_load_again_once_all_disks_are_put_back`.
For writes, `a_write_or_claim_that_lands_before_a_batch_…` and `test_claims_and_writes_raise_too_…`.
