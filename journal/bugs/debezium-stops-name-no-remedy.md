# Two of from-kafka's stops did not name what was missing

> Area: connectors and the chart. Status: fixed.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** An incremental snapshot of unwrapped rows from MySQL stopped the feed, and a new topic would have stopped too. And a compacted topic whose start had moved was refused if its settings could not be read.

**Cause.** The messages named neither `source.snapshot` nor `DescribeConfigs`.

**Fix.** They do. Both stops stay, as without those the connector cannot tell these cases from ones that leave a wrong graph.

**Cost.** None.

**Test.** The two tests that begin with `test_it_names_the` in `python/tests/packaged/test_debezium_set_ups.py`.
