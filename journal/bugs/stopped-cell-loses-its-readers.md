# Pairs could not be read during a move by way of the disks

> Area: moves, growth and room. Status: fixed.

**Found by** a test of the simulation, once manual batches took other numbers of rounds.

**How it showed.** Soon after workers were added, lookups got 503 from when the old cells had stopped.

**Cause.** A gateway finds a stopped cell's view among the nodes that keep its checkpoints. The node with the view was slow to copy those, so the leader gave them to a new worker and took them from it.

**Fix.** While a move lasts, no live node that is not being drained loses the checkpoints of a stopped cell.

**Cost.** One more copy of a checkpoint may stay on disk until the move ends.

**Test.** `pairs_can_be_read_all_the_way_through_a_slow_move_by_way_of_the_disks`.
