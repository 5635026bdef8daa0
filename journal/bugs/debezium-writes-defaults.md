# Debezium's defaults passed for a row's graph, or for its cost

> Area: connectors and the chart. Status: fixed in part.

**Found by** an outside test of the connectors, which ran Debezium itself.

**How it showed.** With `--graph-field`, the delete of a row of `paris` went to `berlin`, the column's default. And an offer whose cost was NULL got the default, 0, and was preferred.

**Cause.** Debezium fills a column that was not logged with its default. Kafka Connect does the same to a NULL, unless `replace.null.with.default=false` is set.

**Fix.** Both set-ups are refused at their first record, in `records/set_ups.rs`: `--trust-table` with a key that has the ends and not the graph's field, and a schema in which a column that is read may be NULL and has a default.
The schema is the same with that setting, so `--keeps-nulls` says that it is there. The manual names it.

To delete such an edge from every graph was considered. But the records' key need not be the table's, and another graph's live edge would go.

**What is left.** Records without their schema show nothing of a default, so they rest on the setting.

**Cost.** Sound feeds of those two forms are refused too: one with `REPLICA IDENTITY FULL` must change to `--row-key` or to another key, and one with the setting needs the flag.

**Test.** `python/tests/packaged/test_debezium_set_ups.py`.
