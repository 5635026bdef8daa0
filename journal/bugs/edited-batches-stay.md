# To-postgres left edits of batches, and never got past a role's timeout

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** An edit of the column `batch` outlasted a restart, and one of `roundhouse_results` stayed while the graph was quiet. Under a short `statement_timeout` the table stayed empty for good.

**Cause.** The checksum left `batch` out, and the label only had to exist. Only `from-postgres` lifted the timeouts.

**Fix.** The checksum has the batch, and the label is compared. After an edit, every row is written again with the next batch. A start does that to each row whose batch is beyond its label. All connections lift the timeouts.

**What is left.** A row's batch that is lowered while the connector is down stays, as nothing else says when the pair was made. The label is right.

**Cost.** An edit costs a write of the whole table.

**Test.** `test_a_batch_that_somebody_has_edited_is_put_right` and `test_a_write_outlasts_the_roles_timeouts` in `python/tests/packaged/test_destinations.py`.
