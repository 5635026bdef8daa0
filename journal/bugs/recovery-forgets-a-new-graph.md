# A forced recovery deleted a graph that was newer than the surviving log

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation, a graph was created and loaded after the survivor had stopped. Its checkpoints were whole on the workers, who
removed them after the recovery. A graph that had been dropped and created again, as by a restore, came back as the old one.

**Cause.** Only the graphs in the surviving log's catalogue were looked for.

**Fix.** A noted graph that has a whole checkpoint from after the log's end enters the catalogue again, and replaces an older one of its name.

**Cost.** A new kind of entry. A graph that was created and dropped in the lost history returns if a keeper had missed the drop. The graph's sources are lost.

**Test.** `a_graph_that_the_lost_history_has_created_comes_back` in `sim/tests/adopted`.
