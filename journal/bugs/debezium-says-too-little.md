# Debezium's records can be the same for two different tables

**Found by** a tester of the connectors.

**How it shows.** The graph differs from the table, or a live claim ends, and `from-kafka` runs on.

**Why no fix exists.** The connector sees only the topic. In each case a sound table gives the very same bytes, and needs another graph. To stop at those bytes would stop that sound feed too.

| what has happened | a sound history with the same records |
|---|---|
| A skipped `TRUNCATE`, or `ALTER COLUMN … USING` | Nothing has happened. |
| `--trust-table` is untrue: a second row moves to an edge, without its old ends in the record, and is deleted | The edge's only row is updated and deleted. |
| A delete and an insert without a place in the log are sent again | The row is deleted and inserted once more. |

Only the database can tell them apart, and `from-postgres` asks it.

**Test.** `test_the_graph_is_the_table_although_its_records_say_too_little` has the three, and is expected to fail.
