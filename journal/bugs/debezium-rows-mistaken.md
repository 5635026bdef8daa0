# The record of Debezium's rows dropped some, and mistook others

> Area: connectors and the chart. Status: fixed. Summary: From-kafka dropped every row with a `numeric` weight, and mistook some rows for others

Each was found by reading [that design](../kafka-keys.md#the-live-rows), and shown with a connector, a node and the model broker. The records were written by hand.

| the feed | what went wrong | now |
|---|---|---|
| A `numeric` weight in base64, which is Debezium's default | Every such row was dropped in silence. The rows had a decoder of their own, without the look at the schema | It is followed |
| A row for each direction of an undirected edge | A key of the ends was taken to mean one row, and the edge went with the first | A row has a direction. If the first reversed row comes after the tracking has ended, it stops |
| An incremental snapshot: beside a newer row, after another, or across a crash | An edge was lost, or stayed for ever | The other row is in doubt, and a delete that leaves only that one stops it |
| A repeat with other columns, after new settings | It was a second row, whose edge stayed | One place in the log has one set of columns |
| A row that `--rejects` set aside | Its delete took the edge's good row | It is tracked without a weight |
| A new server, whose log begins lower | A delete was taken for a repeat | A repeat is no later in time either |

A tenth came from 30,000 random histories in place of 256. A repeated delete took a doubtful row, whose repeated insert then brought it back without its doubt, and its edge stayed.
A removal now also remembers the doubts of the rows that it left.

A table whose primary key is the ends stopped for no need before its first delete: at Debezium's repeats, from the insert or from an update, at one `updated_at` for two rows, and at the second
placeholder of a TOASTed value. It also stopped by chance, as the filter of values filled. A column that an update without its old row gives a new value is no part of the primary key,
so it is now left out from then on. The blanks of timestamps, UUIDs and decimals now count as blanks. And an edge that once had two rows kept its list of removals for ever. Now only the latest million do.
Dropping the list with the last row was tried, and random histories found a repeat that then stopped the feed.

**What is left.** If a column's first update gives it a value that some row has had, as with a `status` or a price, the records are those of a moved row, and the feed needs `--trust-table`.
Without a first snapshot, the delete of a row that was never listed takes the only listed row of its edge, if the key is the ends.

**Test.** `inward/rows/tests.rs`, and `test_rows_with_a_numeric_weight_in_base64_are_followed_across_a_restart`.
