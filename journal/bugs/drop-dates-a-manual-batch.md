# Dropping a graph stopped the clock of the open manual batch

> Area: requests and claims. Status: fixed.

**Found by** recorded runs from outside, and an outside test of the gateway.

**How it showed.** Eight seconds after an unrelated drop, an offer of 5 s was dated back to the drop, and could not be confirmed. Many inserts for a graph without durations did the same.

**Cause.** [An earlier fix](batch-has-two-times.md) fixed the batch's time for the dropped graph's last job, and so for all graphs. And the leader asked every graph for a usage probe, which fixes it too if that graph has durations.

**Fix.** From format 18 a drop fixes no time. A dropped graph whose updates need one waits for the close. After 45 s it goes on with a time of its own, since cells that are stopped without a last checkpoint may cost the graph its day.
The leader probes a graph with durations only if no other has more to hand back.

**Cost.** Such a graph gives its room back up to 45 s later. If no close comes by then, its last durations count from that moment.

**Still open.** An outside test of the fix closed the batch 55 s after the drop, and a duration of 600 s ended 590 s after that batch's time. A cure must keep that batch's updates, and date them at the undrop.
`a_dropped_graphs_last_durations_count_from_the_time_of_their_manual_batch_however_late_it_closes` is expected to fail.

**Tests.** `what_happens_to_another_graph_leaves_the_time_of_a_manual_batch_to_its_close`. `a_dropped_graphs_last_durations_wait_…` replaces a test that demanded the fixed time.
