# To-postgres put a label where the manual's query did not find it

> Area: connectors and the chart. Status: fixed in part.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** With two schemas on the `search_path`, the query gave no rows, or a batch that stood still.

**Cause.** [Every table without a schema](label-of-another-schema.md) was labelled in its own schema. That `roundhouse_results` hid another, or was hidden, and only the connector that made it deleted its old row.

**Fix.** The label is in the first `roundhouse_results` on the path again, unless the table has a namesake. Each start deletes the table's rows from the others on the path.

**With namesakes,** the query could still give no rows. Now a label always goes where the connector's path finds it. A namesake gets a `roundhouse_results` of its own only if that would come first.
Otherwise it takes the first, and is refused if that labels its name with another graph. A running connector looks every second whether its labels have been hidden, and then moves its own.

**Cost.** One more query a second. Namesakes of one graph behind one `roundhouse_results` still share a row.

**What is left.** A stopped connector's label stays hidden until it starts. To copy the hidden rows would be worse: no row says which path its connector has, and the copy for one with another path would stand still and give a wrong batch.

**Test.** `test_a_label_is_where_a_reader_with_the_connectors_path_finds_it` in `python/tests/packaged/test_destinations.py`, and the two after it. The case of a stopped connector is expected to fail.
