# from-kafka saved records of a topic that was new, or had grown

> Area: connectors and the chart. Status: fixed.

**Found by** a reviewer of the bug notes and of eased tests.

**How it showed.** A topic that was made again put its records into the graph for a second or two. After partitions were added, a feed read its topic again without need, or stopped for good at a sound delete.
A feed that had begun on a topic with no record left skipped the first records of a new one.

**Cause.** A second thread looked at the topic once a second, while the first went on saving. A record from after the growth was judged by the old number of partitions, which could rule the true partitioner out.
The test that had shown this race had been given one timestamp for all its deletes. And a feed that had read nothing had no witness.

**Fix.** Between reading records and saving them, the reader fetches the last trusted record again, and asks for the number of partitions. A first position names the offset before the oldest, at which no record may be.

**Test.** `test_a_topic_that_was_made_again_stops_it_for_good` counts the updates. `test_a_usual_partitioner_needs_no_second_reading_…` has both workloads.
`test_a_record_that_is_read_before_new_partitions_are_noticed_…` and `test_a_topic_that_had_no_record_left_…` are new.

**Cost.** One more connection, and two questions for each request. A lone record took 17 ms from Tansu to the log, before and after. While the partition of the last record has no leader, the others wait too.

The first version sent a request as soon as the last was taken. The check outlasted that, so each request had one record. Now records gather for four times as long as the last check took.
Single runs of `benchmarks/connectors.py`, with 900,000 updates and the dev profile on three busy cores, gave 204,000 a second before, 2,000 with the first version, and 123,000 now.
