# To-kafka moved `top` when its topic gained partitions, and a stale ranking stayed

> Area: connectors and the chart. Status: fixed.

**How it showed.** After a topic had gone from one partition to six, the first kept its last `top` for ever, and newer ones went to the third. The
broker was the project's model. A tester found it, on real processes.

**Cause.** [The fix for pairs](keys-move-to-new-partitions.md) learns the first number of partitions while it reads the pairs back, which
betweenness never does.

**Fix.** Before its first write, a session looks which of the partitions that `top` could have gone to has records, and keeps to that. So no key moves
in an existing topic, as it would if `top` always went to the first.

**Cost.** Up to one more question to the broker for each partition, in each session.

**Test.** `test_the_top_stays_in_its_partition` in `python/tests/packaged/test_kafka_model.py`.
