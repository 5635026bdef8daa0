# From-kafka kept an old edge when compaction had discarded Debezium's change to it

> Area: connectors and the chart. Status: fixed.

**How it showed.** A table's key was only the load. Its row went from carrier 40 to 41 to 42, compaction discarded the first change, and the graph kept carrier 40.

**Cause.** Only the discarded record named that edge, and nothing looked at the gap that it left.

**Fix.** A compacted topic with such a key is refused. In any other, a gap before such a key is walked, and must hold only markers and aborted records.
The first fix went by the topic's settings alone, which have no history, so it missed compaction that had been switched off again.
[Kafka's keys](../kafka-keys.md) has the options and the cost.

**Test.** `test_nothing_is_saved_of_a_topic_that_was_compacted_by_a_key_that_lacks_an_end` and the two after it, in `python/tests/packaged/test_kafka_model.py`.
