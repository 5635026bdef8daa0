# One broker's stale metadata stopped from-kafka for good

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** For six seconds a broker named fewer partitions than had been read. The connector saved the verdict that the topic was made anew.

**Cause.** A short partition was proved by reading it, but a missing one was taken at one answer's word.

**Fix.** Missing partitions end only the session. The partitions that are there are still checked, and all are once the count is reached again.

**Cost.** If a topic is made anew with fewer partitions, and those show nothing of it, the connector warns and waits where it used to end.

**Test.** `test_a_broker_that_names_too_few_partitions_holds_the_feed_up_only_meanwhile` in `python/tests/packaged/test_kafka_troubles.py`.
