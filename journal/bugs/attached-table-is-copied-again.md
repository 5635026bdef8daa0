# A table that is attached or detached itself is copied again

> Area: connectors and the chart. Status: fixed. Summary: from-postgres copies a table with weights after it has been attached or detached

**Found by** an outside test of the connectors. Release 0.4.0 has it too.

**How it shows.** A client deletes an edge, and the fed table is then detached from its parent. No row has changed, but the edge is back, and can be claimed.

**Cause.** The version of each part, the table's own included, has that of its place in `pg_inherits`. So the table counts as a part that has gone.

**Fix.** A stamp has a second sum, without the table's own place. If only the first has changed, the table is audited, and not copied. A stamp of 0.4.0 has no second sum, and is judged as before until it is renewed, at the first session.
To leave the place out altogether would lose data: a table that is published only through its parent can be detached, updated and attached again, and nothing else shows that. Such a table is still copied.

**Cost.** 35 more bytes in a position.

**Test.** `test_attaching_the_table_itself_applies_no_row_again` in `python/tests/packaged/test_postgres_copies.py`, and the one after it.
