# A drain under a moderate load was refused, although the graph fitted

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** In the simulation, at 150 ms: a drain from four nodes to three ended under a light load and under a heavy one, and was called off under those between.

**Cause.** The count said that the graph fitted. With the updates that were saved while the cells counted, at their worst, it did not, so no nodes were
found for it. That was taken for a lack of room.

**Fix.** Those updates count like any others that are on their way: the graph's updates are held back until its cells have caught up, and they count again.

**Cost.** Writers get 429 for about two jobs in that case too.

**Test.** `a_drain_is_not_refused_for_the_updates_that_come_while_the_cells_count` in `crates/sim/tests/moves/room.rs`.
