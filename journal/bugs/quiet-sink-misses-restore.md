# While the graph was quiet, to-postgres missed that Postgres had gone back

> Area: connectors and the chart. Status: fixed.

**How it showed.** After the server came back from an older copy, the table kept an old matching until the next result, with a lag of 0.
Likewise, a topic that was made again stayed empty.

**Cause.** Only a write touched the destination.

**Fix.** Every second, to-postgres tries its connection, and to-kafka looks at the topic's partitions and at the end of the first. A change
begins a new session, which writes the difference.

**Cost.** A small query a second. To-kafka keeps one more connection.

**Test.** `test_it_mends_a_table_that_went_back_while_the_graph_is_quiet` and
`test_it_fills_a_topic_that_was_made_again_while_the_graph_is_quiet` in `python/tests/packaged`.
