# A new graph silently lacked the rows of a snapshot that its topic had discarded

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** With `--trust-table`, the table had 100 rows and the graph 5 edges, at a lag of 0.

**Cause.** That flag lets a feed outlast its topic's retention. It also let a new one begin at the oldest record that was left.

**Fix.** A graph without a position is refused if any partition begins above 0, unless the topic is only compacted. `--replay` takes it for a graph that has the rows already.

**Cost.** A new graph needs a new topic once the old one is past its retention.

**Test.** `test_a_new_graph_needs_the_topics_first_records_unless_only_compaction_has_taken_them` in `python/tests/packaged/test_debezium_set_ups.py`.
