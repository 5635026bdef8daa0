# Lowered capacities took blocks too much memory, or too many exchanges

> Area: the matching. Status: fixed.

**How it showed.** When a fleet of 200,000 pairs lost all its places, a cell took 19 MB of the 7.5 MB that it had. When 5,000 trucks lost one place each, the job took some 600 exchanges.

**Cause.** A cell ended all the pairs that a count called for in one step, with all their mail. And a home had only 16 carriers counted in a cycle, however large its mail might be.

**Fix.** Both limits follow from the room for mail. A carrier that must lose more pairs than a cycle may end stays overdrawn, so the job goes on and counts it again.

**Tests.** `a_giant_fleet_loses_its_places_within_the_working_memory` and `thousands_of_carriers_lose_their_places_in_a_few_exchanges`.
