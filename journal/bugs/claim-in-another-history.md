# A claim was granted in a history that had gone back

**How it showed.** All disks were put back from a snapshot. A client that had seen batch 12 failed on every read, but its claim was granted at batch 3.
So a dispatcher that only claims could book a load again.

**Cause.** Both clients noted a claim's batch, and compared only those of reads.

**Fix.** A new claim is judged no earlier than any batch that was shown before it was sent, so an earlier one is an error. A repeat rightly gets its first answer.
That exempts a claim in doubt, and a named producer, whose earlier run may have sent it.

**Tests.** `a_claim_that_is_judged_before_a_batch_already_seen_fails_unless_it_may_be_a_repeat` and `test_a_dispatcher_is_not_granted_a_load_again_once_all_disks_are_put_back`.
