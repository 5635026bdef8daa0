# After a move, blocks kept pairs on carriers without capacity

> Area: the matching. Status: fixed.

**How it showed.** Some hundreds of carriers had a claim each and a capacity of 0. The graph moved, and the claims were released. Their pairs stayed, so the matching was invalid.

**Cause.** Each cell counted its pairs of the first 64 carriers whose capacity had fallen, in the belief that its column had the same list. But each new cell reads the old ones in an order of its own. A home then took a partial count for the whole, and forgot the places that it had lent.

**Fix.** The list is used only if it is complete. Otherwise the homes ask for the counts in the next cycle.

**Test.** `a_move_keeps_count_of_the_claims_on_many_carriers_without_capacity`.
