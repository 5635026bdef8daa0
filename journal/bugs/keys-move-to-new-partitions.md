# After partitions were added to its topic, to-kafka left old pairs in it

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading, and then in a test: a pair was withdrawn in another partition than the one that held it, so compaction kept
it, and a consumer could end with it.

**Cause.** A key's partition followed from the current number of partitions, and Kafka keeps no order between two.

**Fix.** Each summary has a header with the number of partitions at the first result, and keys stay among those.

**Cost.** Partitions that are added hold no pairs. The setting `partitioner` no longer has an effect.

**Test.** `test_no_key_moves_when_the_topic_gains_partitions` in `python/tests/packaged/test_kafka_model.py`.
