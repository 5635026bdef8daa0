# From-kafka kept an old edge when compaction had discarded Debezium's change to it

**How it showed.** A table's key was only the load. Its row went from carrier 40 to 41 to 42, compaction discarded the first change, and the graph kept carrier 40.

**Cause.** Only the discarded record named that edge, and nothing looked at the gap that it left.

**Fix.** In a compacted topic, a gap in the offsets before a key that lacks an end stops the connector for good. The topic's settings are asked for again
after ten seconds, since compaction may be switched on at any time. If they cannot be read, it stops until they can.

**Cost.** In such a topic a transaction's marker stops it too, as does a gap from before its first reading: a consumer cannot tell them from the others.

**Still open.** If compaction has been switched off again by the time that the connector meets the gap, it takes that for a transaction's marker. The topic's settings have no history.
[Walking the gap](bug-marker-taken-for-a-delete.md) was tried, and shows a marker only if the broker sends no more than it is asked for. Tansu sends more, so there every transaction would stop a sound connector for good.

**Test.** `test_so_does_an_update_that_was_compacted_away_if_the_key_lacks_an_end` and `test_a_gap_before_a_key_that_lacks_an_end_stops_it_only_in_a_compacted_topic`
in `python/tests/packaged/test_kafka_model.py`. The first is expected to fail for a topic that is no longer compacted.
