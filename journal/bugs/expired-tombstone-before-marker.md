# From-kafka missed an expired delete if only a transaction's marker came after it

> Area: connectors and the chart. Status: fixed.

**How it showed.** Against a model of a broker. The connector had been away for longer than `delete.retention.ms`, and a partition ended in a gap and a marker.
It counted as caught up, and kept the edge.

**Cause.** Gaps were judged only when a record followed them. Passing a marker moved the offset over anything before it.

**Fix.** A step of more than one offset is a gap there too. It is taken only at a partition's end, so that a record which follows still learns of it.

**Cost.** None.

**Test.** `test_a_gap_that_only_a_marker_follows_counts_too` in `python/tests/packaged/test_kafka_model.py`.
