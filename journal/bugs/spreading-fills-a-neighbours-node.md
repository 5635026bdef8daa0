# An empty graph got 507 for good, after its neighbour had spread

**How it showed.** `roundhouse-sim --growth --from-one` broke the rule Live with seeds 3 and 21. A lone insert was refused however many edges were deleted.

**Cause.** After a drain, `routes` spread to two cells because it counted as large. Each fitted the room that `compat` had left on its node, but only by taking the last 3%, which inserts never get.
It did not move back, as a graph makes way only if it loses no capacity.

**Fix.** A graph that spreads without need must leave that much.

**Cost.** None. A graph that is full may still take all of it.

**Test.** Those seeds, which `.ci/run` sweeps.

**Still open.** A full graph's move can do the same: it once took a node from 69% to 99.4%, and then got 507 with no edges left. That was seed 30 of `--auction --dispatchers --growth`, which now passes only by its timing.
The same margin should serve there, restores aside, and `place_candidate` must heed it too.
