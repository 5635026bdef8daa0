# With one worker or one zone lost, a growing graph stopped publishing for good

> Area: moves, growth and room. Status: fixed.

**How it showed.** One of four workers was lost. A minute later a graph was created and loaded. At 430,000 edges it moved to a
wider grid, and never published again.

**Cause.** A new layout's cells could be given to any worker. The lost one was the only one with room beside the old cells,
so the way by the disks was never tried. A new graph could land on a lost node in the same way.

**Fix.** The cells and relays of a new layout or graph go only to nodes that are up. Only checkpoints, and replicas beyond
the number of such nodes, may wait for one that is down.

**Cost.** Creating a graph that fits no live node gets 503 while a silent worker is still expected back, and then 507.

**Test.** `a_growing_graph_is_not_moved_onto_a_lost_node` and `no_graph_is_created_on_a_lost_node` in the simulation.
