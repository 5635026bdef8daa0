# A forced recovery deleted the checkpoints of graphs whose drop it had lost

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** While one log node was down, a graph grew, moved and was dropped, and another was created and dropped. A recovery from that node's log brought the first back with
100 of its 60,000 edges. The second was neither live nor dropped. All their checkpoints were deleted, and the status was healthy.

**Cause.** Workers took a graph out of their notes when it was dropped. Nothing then explained the files of a layout that the log did not know.

**Fix.** From format 16 a note stays until the purge, and tells of the drop. If the log has that life of the graph still going on, the drop is undone, from the last checkpoint.
Otherwise the graph is kept among the dropped, and it takes neither a name nor room from a live one.

**Cost.** Such a graph's checkpoint is loaded once in the recovery. Graphs that were dropped under format 15 get their notes when the upgrade ends.

**Test.** `a_graph_that_has_moved_before_its_lost_drop_…`, `a_graph_that_the_lost_history_has_created_and_dropped_…` and their neighbours in `sim`.
