# A graph that was dropped during an outage was purged by other graphs' writes

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the core.

**How it showed.** Two of three workers were away for 95 s after a drop. The cluster healed, and listed the graph as kept. After 512 MiB of writes to another graph it was gone, although none of its jobs had failed.
Until then the repeat of its last claim got 503, however long one waited.

**Cause.** A dropped graph's cells are stopped after 90 s, with or without their last checkpoint. Without it the graph needs the log, and such a graph was purged once the log was half full.
That rule is older than [carrying](../carried-updates.md), which lets the log be cut past any graph's updates. And only that checkpoint can answer a repeat.

**Fix.** From format 18 such a graph is carried like a slow one. Only one whose job keeps failing still goes at half of the log, as the manual says.
Once all members answer and there is room, the leader also starts a matching's cells again, and they wind down as after the drop. Betweenness has no claims, and its job may never fit 90 s, so it is only carried.

Keeping the cells until the workers return was weighed instead. That would hold room which a drop has to give back, and which the rescue of other graphs may need just then.

**Cost.** Its updates since its last checkpoint stay in the log until it makes another, and are copied at each pass. The other graphs' shares are smaller by that much.
A restart takes free room for one more job and checkpoint, and for at most 90 s in a quarter of an hour. It adds one command and one field to format 18.

**What is left.** The repeat still gets 503 while a member is away, or while the graph's cells have no room.

**Tests.** `a_graph_that_was_dropped_during_an_outage_outlives_many_logs_of_other_graphs_writes` and `a_repeated_claim_is_answered_after_its_graph_was_dropped_during_an_outage`.
