# A renewal lent its ids to the claim after it

> Area: the matching. Status: fixed.

**How it showed.** On real processes, in a graph with text ids of which some collide in FNV-1a, a pair was granted twice within ten seconds, and then the cells' own check stopped the graph. Both methods did it.

**Cause.** The cell of a claim's edge sends its row and column the true ids of its claims, as a list in their order. A renewal was in that list, but only that cell hears of one.
So the others gave each later claim the ids of the one before. Text ids and renewals were built side by side, and no test had both with a collision.

**Fix.** A cell corrects its renewals by itself, and leaves them out of the list.

**Test.** `a_renewal_lends_its_ends_to_no_claim_beside_it`.
