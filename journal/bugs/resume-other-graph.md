# A subscriber kept the pairs of a graph that had been dropped and made again

> Area: requests and claims. Status: fixed.

**How it showed.** Under manual batches, a subscriber, Python's `subscribe()` and `watch --changes` went on from the old graph's last batch
into the new graph. They kept the old pairs, and showed a vertex twice.

**Cause.** Only a client may end a manual batch, so a new graph is empty at the last closed one, which the old graph has published too.

**Fix.** A subscription that resumes at the batch of a graph's creation is sent a snapshot. Python also compares the summary that a resumed
stream begins with to the one that it had, and `watch` checks every list of changes against the digests. Both start afresh if they differ,
which also covers a cluster that was restored at the same addresses.

**Cost.** None.

**Test.** `late::a_subscriber_that_resumes_into_the_next_graph_of_a_name_gets_a_snapshot` and
`late::a_watcher_keeps_no_pair_of_an_earlier_graph_of_that_name` among the contract's tests, and
`test_a_subscriber_keeps_no_pair_of_another_graph_that_had_the_same_batch` in Python.
