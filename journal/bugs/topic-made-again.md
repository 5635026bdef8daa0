# After its topic was made again, from-kafka stopped, was started again, and skipped records

> Area: connectors and the chart. Status: fixed.

**How it showed.** The connector stopped while the new topic was shorter than what it had read. Its supervisor kept starting it, and once
the topic was long enough it applied 50 of its 150 records.

**Cause.** The position had only offsets, and the verdict was saved nowhere.

**Fix.** The verdict is saved with the position. The position also describes a record that was read, which is fetched again at each start
and every second. If that has been compacted away, the topic's oldest record must not be newer than all that were read.

**Cost.** One more connection to the brokers, and one small fetch a second. At first a running connector
[applied the new topic's records for a second or two](records-saved-before-their-topic-is-checked.md).

**Test.** `test_a_topic_that_was_made_again_stops_it_for_good` in `python/tests/packaged/test_kafka_model.py`.
