# From-kafka missed a delete of Debezium's that compaction had replaced by its tombstone

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading, and then against a model of a broker: the edge stayed.

**Cause.** Debezium follows a delete with a record that has the same key and no value, so compaction discards the delete. The connector
passed over the record that was left.

**Fix.** Such a record that comes after a gap in the offsets deletes the edge in its key.

**Cost.** None. A key that lacks an end cannot say which edge went, so [such a topic stops the connector](debezium-update-compacted.md).

**Test.** `test_a_delete_of_debezium_that_was_compacted_away_still_counts` in `python/tests/packaged/test_kafka_model.py`.
