# Debezium's records can be the same for two different tables

> Area: connectors and the chart. Status: open.

**Found by** a tester of the connectors.

**How it shows.** The graph differs from the table, and `from-kafka` runs on.

**Why no fix exists.** The connector sees only the topic. In each case a sound table gives the very same bytes, and needs another graph. So whatever it does with those bytes is wrong for one of the two.

| what has happened | a sound history with the same records |
|---|---|
| A skipped `TRUNCATE`, or `ALTER COLUMN … USING` | Nothing has happened. |
| `--trust-table` is untrue: a second row moves to an edge, without its old ends in the record, and is deleted | The edge's only row is updated and deleted. |

Nor can such a set-up be refused beforehand. `skipped.operations` leaves no trace in a record. The first row of the table would need the connector to stop at silence, and the second at every update and delete.

| option | why not |
|---|---|
| Compare a digest with the table by SQL, now and then | It needs a login to the database, and a digest at a known place in the log, or a busy table never matches. `from-postgres` does just that, and with a login nothing is left for Debezium to do. |
| Have Debezium take incremental snapshots, and remove what they lack | Their records do not say where one begins or ends, or whether it had a filter. A partial one would remove live edges and their claims. |
| Read Debezium's configuration from Kafka Connect | It shows today's settings, not those under which the topic was filled, and nothing of `ALTER TABLE`. |

**A third case is mended.** A delete and an insert without a place in the log look the same when they are sent again. But every record of such a topic shows that it has no place, so it is now refused at the first.
`--replay` takes it, for those who have no repeats or no claims.

**Test.** `test_the_graph_is_the_table_although_its_records_say_too_little` has the two, and is expected to fail. The third is `test_a_repeat_without_a_place_ends_no_claim`.
