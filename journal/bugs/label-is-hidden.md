# To-postgres put a label where the manual's query did not find it

> Area: connectors and the chart. Status: fixed in part.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** With two schemas on the `search_path`, the query gave no rows, or a batch that stood still.

**Cause.** [Every table without a schema](label-of-another-schema.md) was labelled in its own schema. That `roundhouse_results` hid another, or was hidden, and only the connector that made it deleted its old row.

**Fix.** The label is in the first `roundhouse_results` on the path again, unless the table has a namesake. Each start deletes the table's rows from the others on the path.

**Cost.** With namesakes, the query can still give no rows: if another `roundhouse_results` comes before the table's own on the path, or until the connector of a table whose label is now hidden starts again.

**Test.** `test_a_label_is_where_a_reader_with_the_connectors_path_finds_it` in `python/tests/packaged/test_destinations.py`.
