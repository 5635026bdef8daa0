# A repeat of a granted claim was told `not_held`

> Area: requests and claims. Status: fixed.

**Found by** recorded runs from outside, and an outside test of the gateway.

**How it showed.** A list of 1,500 claims was granted, and its graph then moved to a layout that takes fewer at once. The repeat got 1,500 times `not_held`, while all stayed booked.
So did a single claim after nine drops, and one whose graph had been replaced within a manual batch. A dropped graph also gave one batch two outcomes, and a purged graph's claim could be granted by a namesake.

**Cause.** A receipt names no graph. The gateway searched the last eight drops by name and batch, and took "not found" for "gone for good". That was also the answer for a graph that had never been dropped.
It then put the receipt's batch on what it had read from a later one.

**Fix.** From format 18 a producer's record has the id of the graph that took its claims, and the leader answers by that. The search by name is left for older records, and falls back on the live graph. If neither knows, the answer is 503.
An answer names the batch that it is true of. So that readers of that name do not seem to go backward, the graph that has it now is first made to publish that batch.

Exact and unbounded lists of lives were weighed instead. They would need an end for each list, and one that has been cut is the same bug again.

**Cost.** One byte for each producer, and about two more for one whose last request had claims.

**A mistake in that fix,** found by an outside test of the fix. A dropped graph's checkpoint bears the number of the manual batch that was open at the drop. The answer named that, and the Python client then took the namesake for a history that had changed.
It now names the last closed batch. `a_repeated_claim_names_no_manual_batch_that_is_still_open` shows that.

**What is left.** Until that close, the answer is read from a checkpoint that also has the dropped graph's updates of the open batch, such as a release of the claim. If the claim is itself in the open batch, the answer names that one, which the namesake has yet to publish. The next test shows that, and is expected to fail. We tried waiting for the close, but that can wait for the very client that asks, and `a_producer_learns_that_its_claim_used_up_seq_though_the_graph_is_dropped` forbids it.
The nine drops and the namesake still mislead a cluster that is in format 17.

**Tests.** `a_list_of_claims_is_repeated_truly_on_a_layout_that_takes_none_so_long`, and the four from `a_repeated_claim_is_told_the_truth_however_often_…` on in `sim/tests/graphs/dropped.rs`.
