# From-postgres kept the old edges and weights after `ALTER COLUMN … USING`

> Area: connectors and the chart. Status: fixed.

**How it showed.** After `ALTER dst TYPE bigint USING dst + 1`, or `USING weight * 100`, the connector ran on with a lag of 0.

**Cause.** Postgres replicates nothing of a table that it rewrites.

**Fix.** The position has a stamp: the table's files and the versions of its columns. If a column's has changed, the connector applies nothing until it has
audited the table. It sums the rows' ends, reads the stream ahead to the same moment, and compares with the checksum that every position now has.
A difference stops it for good, so a column that only became wider does not. Weights cannot be in that checksum, since old rows are logged without
them. So if their column and the files have changed, the table is copied again, which keeps the claims.

**Cost.** The table is read once more before its snapshot, and the changes wait while an audit reads it. While weights are copied again, results mix
old and new ones. The position has a new field.

**Test.** `test_it_notices_a_change_that_leaves_the_catalogue_sound` in `python/tests/packaged/test_postgres_stops.py`, and `test_postgres_audits.py` beside it.
