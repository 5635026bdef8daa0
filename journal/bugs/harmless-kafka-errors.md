# A missing right to a consumer group, or one dead broker, stopped both Kafka connectors

> Area: connectors and the chart. Status: fixed.

**How it showed.** Without `Describe` on the group `roundhouse`, `from-kafka` ended at each start, and `to-kafka` retried for ever. With one dead address in `--brokers`, some starts failed.

**Cause.** librdkafka hands such troubles to `poll`, although it goes on reading. It also looks for its group's coordinator if it never joins the group.
Three of our four loops each had their own idea of which errors to pass over.

**Fix.** `brokers::is_harmless` is the one list. A reading still fails if no record comes within its time.

**Test.** `python/tests/packaged/test_kafka_troubles.py`, against the model of a broker. The rights in the guide are from Kafka's manual, and were not tried on a real broker.
