# from-kafka could stop for good on a compacted topic that it had read to the end

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading: with transactions, one quiet partition and one busy one, it would say after a day that deletes may have expired.
A test showed the cause: the quiet partition's offset stayed before its last marker.

**Cause.** Offsets moved past markers only when no record had come for a while. So the connector never counted as caught up.

**Fix.** They also move once a second while records come.

**Cost.** None.

**Test.** `test_it_passes_the_marker_of_a_quiet_partition_while_another_is_busy` in `python/tests/packaged/test_kafka_model.py`.
