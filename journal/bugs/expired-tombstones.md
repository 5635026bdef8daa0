# From-kafka missed the deletes that a compacted topic had forgotten

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading, and then against a model of a broker: a connector that was away for over `delete.retention.ms` went on, and
kept the deleted edges.

**Cause.** Such a loss is only a gap in the offsets, and no error.

**Fix.** The position has the time at which the connector had last caught up. At a gap, if that is longer ago than a compacted topic's
retention, the connector stops for good.

**Cost.** An idle connector saves its position once a minute. After so long an absence it
[reads each gap again](marker-taken-for-a-delete.md). Without the right to describe the topic's configuration it can only warn.

**Test.** `test_it_stops_at_a_gap_if_deletes_may_have_expired` in `python/tests/packaged/test_kafka_model.py`.
