# An empty graph got 507 for good, after its neighbour had spread

> Area: connectors and the chart. Status: fixed.

**How it showed.** `roundhouse-sim --growth --from-one` broke the rule Live with seeds 3 and 21. A lone insert was refused however many edges were deleted.

**Cause.** After a drain, `routes` spread to two cells because it counted as large. Each fitted the room that `compat` had left on its node, but only by taking the last 3%, which inserts never get.
It did not move back, as a graph makes way only if it loses no capacity.

The first fix only covered a graph that spreads without need. A full graph's move then took a node from 69% to 99.4%, and it got 507 with no edges left (seed 30 of `--auction --dispatchers --growth`).

**Fix.** The leader counts that margin as taken, both when it sizes a new layout and when it finds nodes for it. Only a restore may use it, or a move that a drain or less memory calls for.
The first fix took 3% of the largest worker from every cell. The margin is now each node's own, and is taken once.
Grids are still compared without it. Taking it from both sides made small gains look large, and an empty neighbour moved for nothing.

**Cost.** A full graph no longer makes a move after which it could take no insert.

**Test.** Those seeds, which `.ci/run` sweeps, and both tests in `log/cluster-state/tests/cluster_state/growth.rs`. Without the fix they get 507 after the move.
