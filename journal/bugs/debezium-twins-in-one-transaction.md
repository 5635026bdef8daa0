# from-kafka missed a second row that Debezium's records did show, and saw one that was none

> Area: connectors and the chart. Status: fixed.

**Found by** a developer who restored lost tests, and a tester of the clients.

**How it showed.** With `--trust-table`, two rows of one edge in a snapshot or a transaction passed, such as both directions of an undirected edge. Deleting one then took the edge.
A row that an incremental snapshot listed before its insert stopped the feed. And the repeat of a delete that had been compacted away ended the claim on an unwrapped row.

**Cause.** Only an insert with a later commit counted as a second row. A listed row counted as inserted. Any first unwrapped row counted as a snapshot's, which orders nothing.

**Fix.** Another key or direction also shows a second row. A row that only an incremental snapshot has brought back shows none. An unwrapped row's `__op` says whether it is a snapshot's.

**Test.** `inward/table/cases.rs`, and `an_unwrapped_insert_outlasts_the_repeat_of_a_delete_that_was_compacted_away`.

**Cost.** None.
