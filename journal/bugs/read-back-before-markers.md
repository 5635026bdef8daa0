# After a slow write, to-kafka left a withdrawn pair in the committed topic

> Area: connectors and the chart. Status: fixed.

**How it showed.** One write took over a minute, so the connector read the topic back straight after its commit. A consumer with
`read_committed` was left with a carrier twice.

**Cause.** Kafka answers a commit before it writes the markers that show its records. The reading back ended before the last result, whose
pairs were then never withdrawn.

**Fix.** A session that has written waits until each partition's committed end has reached its true end, and only then reads back.

**Cost.** None.

**Test.** `test_it_reads_back_only_once_its_own_commit_shows` in `python/tests/packaged/test_kafka_model.py`.
