# Lowering a great fleet's capacity takes the auction hundreds of rounds

> Area: the matching. Status: fixed in part.

**Found by** an outside test of the limits. Lowering the capacity of a fleet that filled three nodes took 200 rounds, and 600 on nodes of 28 MiB.

**Cause.** Every pair that must go is named to the fleet's whole column, so that all its cells end the same weakest ones. That list had a fifth of a cell's allowance, or about one pair for each 1,600 bytes of working memory.

**Fix.** From format 18 it may take three fifths, as far as those are left. A counting allocator holds the cells to their room meanwhile. Entries are exchanges in lockstep, before and after.

| grid, and a cell's room | pairs | to half | to none |
|---|--:|--:|--:|
| 1×3, 27 MiB | 300,000 | 54, 20 | 106, 37 |
| 1×3, 6 MiB | 60,000 | 49, 18 | 96, 34 |
| 2×2, 27 MiB | 300,000 | 46, 17 | 89, 31 |
| 4×4, 27 MiB | 1,000,000 | 132, 46 | 262, 89 |

**What is left.** Under manual batches the second row takes 39 and 45. That was an attempt at thirty rounds, and it misses. The rounds still grow with the pairs, and more rows do not help.
Cutting by a price threshold would spare the list. But each undone pair must also reach the one home of its fleet, whose quota carries about as many in a round as the list does now: 21 bytes in two fifths, against 37 in three.
So any further gain needs more working memory, or a fleet's view that is spread over its column. The same bound holds for [great storms](great-storm-on-few-nodes.md).

**Tests.** `a_great_fleet_loses_its_places_in_under_fifty_exchanges` and `fleets_that_lose_most_of_their_places_in_a_busy_batch_stay_within_their_room`.
`a_great_fleet_loses_all_its_places_in_under_thirty_exchanges` is expected to fail.
