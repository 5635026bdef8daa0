# Millions of capacities made every job of a small graph take seconds

> Area: the matching. Status: fixed.

**Found by** an outside test of the limits, which set the capacities before it loaded the edges.

**How it showed.** With 6 million capacities and a few edges, one insert took 1.7 s to be published. The intake then shrank its window, and the load fell to 5,000 updates a second.

**Cause.** A small graph is solved whole, and the cell first takes all places back. For each fleet that looked its usage up in a hash table five times, although nearly all were idle.

**Fix.** It goes through the usages in their own order, and leaves idle fleets alone. No result and no saved byte changes. With 3 million capacities a job fell from 1.2 s to 0.05, in lockstep.
It is still one pass over them, which stays under the intake's 350 ms up to about 20 million in a cell.

**Test.** `a_small_graph_is_solved_far_faster_than_its_idle_capacities_are_set`.
