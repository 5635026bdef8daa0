# After a forced recovery, a repeated claim was refused and then held

> Area: requests and claims. Status: fixed.

**Found by** a developer who was mending [repeats after a recovery](repeat-after-a-recovery.md).

**How it showed.** Under manual batches, a claim waited in the open batch while the one before was computed. After a forced recovery its repeat got `not_held`.
With the next close its owner held the pair, without knowing.

**Cause.** A recovery gives unpublished batches new numbers, but a receipt keeps its old one. The gateway took the first result above that for the one that had judged the claim.

**Fix.** If a receipt's number was given up, the gateway asks the log for the last batch that has claims, waits for that, and answers from the newest result.

**Cost.** One more call for such a repeat. It may wait for a manual batch that has only other claims, and its reason is always `not_held`.

**Test.** `a_claim_whose_batch_has_a_new_number_is_not_answered_from_an_earlier_one` in `crates/testing/sim/tests/forced/adopted.rs`.
