# A test of to-kafka failed on a busy machine, though nothing was wrong

**How it showed.** `test_the_topic_has_a_whole_matching_at_every_summary` found five batches in the topic, and wants more.

**Cause.** That count shows that the faults have met a connector at work. But they come by the clock, under a second apart, and a slow connector is killed before it has written.

**Fix.** The same round of faults is repeated until five batches have been written amid them, which the last one makes six. Every summary of every round is checked, and the assertions are as they were.

**Cost.** None.

**Test.** That one, in `python/tests/packaged/test_kafka.py`.
