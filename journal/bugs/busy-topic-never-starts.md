# from-kafka stood still, and its metrics hid that

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** A new connector saved nothing while a producer kept writing. And while a partition had no leader, the lag was 0 and the progress fresh.

**Cause.** The survey waited for an empty fetch. An empty request counted as progress.

**Fix.** The survey ends where the partitions ended at its start. Nothing counts as progress while a partition's end is unknown.

**Test.** `test_it_starts_on_a_topic_that_never_rests` and `test_a_partition_without_a_leader_shows_in_the_metrics`.

**Cost.** None.
