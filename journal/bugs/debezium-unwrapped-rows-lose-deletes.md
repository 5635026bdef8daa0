# Unwrapped rows, set up as the manual said, lost deletes and truncations

> Area: connectors and the chart. Status: fixed.

**How it showed.** Deleted edges stayed, a truncated table's edges stayed, or a repeat ended a claim. The connector ran on.

**Cause.** The manual named no setting for deletes. By default `ExtractNewRecordState` drops them up to Debezium 3.1, and later leaves a tombstone without the added fields. In every mode it drops a `TRUNCATE`.

**Fix.** Only the modes that rewrite a delete add `__deleted`, and they add it to every row. So the first row shows whether deletes are kept, and a topic without it is refused before anything is saved.
No record shows a truncation, so the connector does not start without `--never-truncated`. That is a statement about the table, as `--trust-table` is.

| option | why not |
|---|---|
| Follow such a topic exactly | It has the bytes of a table in which nothing was deleted. |
| Refuse all unwrapped rows | Other consumers often need that form, and with these settings it is exact. |
| Let the feeds of 0.3.0 go on | They are the ones that may be wrong already. |

**Test.** `only_unwrapped_rows_that_say_whether_they_are_deleted_show_that_deletes_are_kept`, and `test_unwrapped_rows_that_can_lose_changes_are_refused`.
