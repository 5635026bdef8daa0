# One of nine workers was lost as a move began, and a graph that had fitted on three stopped for good

> Area: moves, growth and room. Status: fixed.

**How it showed.** Three nodes with 700,000 edges became nine. Node 8 was killed as the graph began to move. Nothing was published
for as long as it was away.

**Cause.** The only room for its new cell was held by the old cells. They go when the new layout has a checkpoint, which needs that cell.
Whether a move goes by way of the disks was fixed when it began.

**Fix.** If a handover's stopped work has room only when the two layouts take turns, one entry makes the handover a saved one and
gives that work out. The new cells stop, the old ones write their export again as a checkpoint and go, and the new ones start afresh.

**Cost.** Such a move takes a few seconds longer. The log has a new kind of entry.

**Test.** `a_move_goes_on_when_a_worker_is_lost_in_the_middle` in the simulation.
