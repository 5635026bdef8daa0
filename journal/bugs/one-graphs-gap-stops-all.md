# From-kafka stopped every graph of a topic for good when one of them met a gap

> Area: connectors and the chart. Status: fixed.

**How it showed.** Two graphs shared a compacted topic, and one had an old position, as after a restore. It met a gap that may have been an expired delete.
The other had read those records in time, and was told all the same that it must be dropped.

**Cause.** The verdict was saved with every graph's position. So was the time by which the slowest had caught up.

**Fix.** The verdict on a gap is saved only for the graphs that have yet to pass it. A graph that is ahead keeps its own time. The connector still ends, and its next start names the graph
that has stopped. The others go on once that one is made again, or left out of `--graph`.

**Cost.** None.

**Test.** `test_a_gap_stops_only_the_graphs_that_have_yet_to_pass_it` in `python/tests/packaged/test_kafka_model.py`.
