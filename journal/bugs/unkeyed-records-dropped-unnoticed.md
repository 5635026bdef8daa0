# from-kafka missed records without a key that the cleaner had dropped

> Area: connectors and the chart. Status: fixed.

**Found by** a reviewer of the design notes.

**How it showed.** The graph lacked them, without a word, if they left a gap of one offset or the topic's settings could not be read.

**Cause.** Such gaps were taken for the markers of transactions, to save a fetch for each.

**Fix.** A gap before a record without a key is always read again, with one exception: it is of one offset, this session has had such a record from that partition, and the topic is known not to be compacted. The cleaner works from the oldest records on, so it would have dropped that one too.

**Test.** `test_nothing_is_saved_of_a_topic_whose_records_without_keys_were_compacted_away`.

**Cost.** Up to one more look at a gap for each partition and session.

At first the exception also held if the settings could not be read, and so one record could still go unnoticed. Now they must be known to have no compaction. Without `DescribeConfigs`, each marker before a record without a key costs a fetch.
`test_one_record_without_a_key_does_not_go_unnoticed_if_the_topics_settings_cannot_be_read` shows it.
