# An offer that had run out was confirmed

> Area: requests and claims. Status: fixed.

**Found by** recorded runs from outside, which had 631 such renewals.

**How it showed.** A late confirmation and the next tick's offer of the same pair shared a batch. The confirmation was granted, the pair kept the offer's duration, and the load was then booked again.

**Cause.** No cell judged a renewal. The gateway called it granted if its owner had the pair in the result. The simulation's checker excused just this case for lists.

**Fix.** From format 18 a renewal has a tag, and the cell of its edge files a refusal under that if its owner neither held the pair nor had claimed it earlier in the batch. A group with such a renewal is refused.
All three methods share that code. [The design](../conditions.md) has the options.

**Cost.** A renewal's tag goes to every cell, and a granted one takes one more lookup.

**The same by a late repeat,** found by an outside test of the fix. A confirmation's refusal was lost, and the next tick offered the pair again. A minute later, or after a drop, the repeat was read from a later result, where holding the pair was enough.
It is now `not_held` with `held` if the pair has a deadline there, which takes one more lookup. `a_late_repeat_of_a_confirmation_is_not_granted_by_the_next_offer` shows it, and the simulation's checker demands it.

**What is left.** The late repeat of any other claim says only whether the owner holds the pair, as the contract always has. `until_ms` then tells whether that is an offer.

**Tests.** `a_renewal_is_granted_by_an_earlier_claim_of_its_batch_and_by_no_later_one` and `a_group_with_a_renewal_that_comes_before_its_offer_is_refused`.
The checker has lost its excuse, and `a_renewal_that_a_later_claim_grants_is_caught` plants the bug.
The outside recorder's judge still expected the old answer. With a renewal judged at its place in the log, five of its runs held with no rule passed over: two plain, one with manual batches, one with standbys and skewed clocks, and one with renames and backups.
