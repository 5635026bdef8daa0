# Dropping a graph stopped the clock of the open manual batch

> Area: requests and claims. Status: fixed.

**Found by** recorded runs from outside, and an outside test of the gateway.

**How it showed.** Eight seconds after an unrelated drop, an offer of 5 s was dated back to the drop, and could not be confirmed. Many inserts for a graph without durations did the same.

**Cause.** [An earlier fix](batch-has-two-times.md) fixed the batch's time for the dropped graph's last job, and so for all graphs. And the leader asked every graph for a usage probe, which fixes it too if that graph has durations.

**Fix.** From format 18 a drop fixes no time. A dropped graph whose updates need one waits for the close. If none comes in 90 s, its cells stop and the log keeps its updates, as in an outage. They start again after the close.
The leader probes a graph with durations only if no other has more to hand back.

At first it went on after 45 s with a time of its own, since cells that were stopped could then cost the graph its day. An outside test closed the batch 55 s after the drop, and a duration of 600 s ended 590 s after that batch's time.

**Cost.** Such a graph gives its room back up to 90 s after the drop, and takes it again for a moment after a later close.

**Tests.** `what_happens_to_another_graph_leaves_the_time_of_a_manual_batch_to_its_close`, `a_dropped_graphs_last_durations_wait_…`, and `a_dropped_graphs_offer_counts_from_the_close_…` in the simulation.
