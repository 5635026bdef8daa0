# A test of to-kafka failed on a busy machine, though nothing was wrong

> Area: moves, growth and room. Status: fixed.

**How it showed.** `test_the_topic_has_a_whole_matching_at_every_summary` found five batches in the topic, and wants more. With ten runs on two cores,
two also waited in vain for the last batch.

**Cause.** That count shows that the faults have met a connector at work. But they come by the clock, under a second apart, and a slow connector is killed before it has written.
And the last fault kills a connector that may just have taken over. If the older one had not noticed yet, the test started no other, and soon none was left.

**Fix.** The same round of faults is repeated until five batches have been written amid them, which the last one makes six. Every summary of every round is checked, and the assertions are as they were.
If the newest connector is dead after the last fault, one more is started, as a supervisor would. So it is in the like tests of from-kafka and from-postgres, which had the same race.

**Cost.** None.

**Test.** That one, in `python/tests/packaged/test_kafka.py`.

## Repeating the round did not help

An outside test had it fail in 4 of 57 runs, ten at once on three cores. A connector took 2 to 5 s to its first write, and every round has the same gaps of under a second. So the test asked for a speed that nothing promises.

The first round is as it was. If it leaves fewer than five batches, the same faults come once more, and each waits for a new result first. So all twelve meet a connector at work, and the test fails if any of them stops the results.
