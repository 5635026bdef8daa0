# To-kafka wrote nothing if the brokers found its second topic's settings invalid

> Area: connectors and the chart. Status: fixed.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** `CreateTopics` answered `INVALID_CONFIG`. The connector tried again for ever, and named no remedy.

**Cause.** It asks for segments of 16 MiB, which brokers may forbid. Only a lack of rights had advice.

**Fix.** It then asks without that setting. Any other refusal names both remedies.

**Cost.** With the brokers' own size of segments, a start may read more notes.

**Test.** `test_brokers_that_insist_on_larger_segments_get_the_second_topic_all_the_same` and the next in `python/tests/packaged/test_kafka_doubts.py`.
