# A graph that was dropped during an outage was purged by other graphs' writes

> Area: the log, disks and recovery. Status: fixed in part.

**Found by** an outside test of the core.

**How it showed.** Two of three workers were away for 95 s after a drop. The cluster healed, and listed the graph as kept. After 512 MiB of writes to another graph it was gone, although none of its jobs had failed.

**Cause.** A dropped graph's cells are stopped after 90 s, with or without their last checkpoint. Without it the graph needs the log, and such a graph was purged once the log was half full.
That rule is older than [carrying](../carried-updates.md), which lets the log be cut past any graph's updates.

**Fix.** From format 18 such a graph is carried like a slow one. Only one whose job keeps failing still goes at half of the log, as the manual says.

**Cost.** Its updates since its last checkpoint stay in the log until it is brought back or purged, and are copied at each pass. The other graphs' shares are smaller by that much.

**What is left.** A repeat of a claim that its last checkpoint lacks gets 503 until the graph is brought back or purged, since no cell is there to answer.
Keeping the cells until the workers return would hold room that a drop has to give back, and that the rescue of other graphs may need. Starting them again needs a new command and a limit on attempts, and was not built.

**Tests.** `a_graph_that_was_dropped_during_an_outage_outlives_many_logs_of_other_graphs_writes`. `a_repeated_claim_is_answered_after_its_graph_was_dropped_during_an_outage` is expected to fail.
