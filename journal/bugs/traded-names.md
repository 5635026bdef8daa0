# From-postgres kept wrong edges and weights after two columns, or two tables, had traded names for a while

> Area: connectors and the chart. Status: fixed.

**How it showed.** A random test renamed `src` to `dst` and back, with updates between. The graph then had each of those edges in both directions, with a lag of 0.
With `weight` and another column, it had that column's values as weights. A migration does that if it is rolled back because it has stopped the connector.
And a snapshot that began just as another table took the name copied that table's rows.

**Cause.** The changes and the snapshot know columns and tables by name. The connector compared names with numbers only once a second, and found all well
once they were back. An update that keeps its ends leaves the checksum equal, so the audit passed too.

**Fix.** For a column to take another's name, both must be altered. So the stamp also has the versions of the other columns, and two altered columns count
as a rewrite: wrong ends stop it for good, and weights are copied again. The names are also checked once the snapshot has its lock, and before anything is saved that follows a
change of the table's definition.

**Cost.** The table is also audited if its weight or an end is harmlessly altered along with another column. At first [it was copied too](grant-starts-a-copy.md).
The position has a new, optional field.

**Test.** `test_columns_that_trade_names_for_a_while` and `test_a_snapshot_takes_no_rows_of_a_table_that_has_only_borrowed_the_name` in `python/tests/packaged/test_postgres_ddl.py`.
