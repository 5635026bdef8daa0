# From-kafka waited for ever on a topic that was made anew with fewer partitions

> Area: connectors and the chart. Status: fixed.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** It warned again and again, although the first partition had other records than those that were read.

**Cause.** [Missing partitions end only the session](stale-metadata-stops-a-feed.md), and did so before the last records of the others were compared.

**Fix.** Those are compared first.

**Cost.** None.

**Test.** `test_a_topic_that_is_made_anew_with_fewer_partitions_stops_the_feed` in `python/tests/packaged/test_kafka_troubles.py`.
