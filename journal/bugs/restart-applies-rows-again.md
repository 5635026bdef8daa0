# A restart of Postgres made from-postgres insert every row again

> Area: connectors and the chart. Status: fixed in part.

**Found by** an outside test of the connectors.

**How it showed.** A load was booked, delivered and deleted by a client, while its row stayed. After `pg_ctl restart` its edge was back, and was booked again.

**Cause.** After a restart the server may be [an older copy with a slot made by hand](restore-with-slot-made-by-hand.md). If the rows' versions could not rule that out, the table was copied again.
They cannot if the last changes were deletes or were made under a savepoint, or if the user may read only single columns.

**Fix.** The position has the last 64 places that the slot may have been told. A slot that is at one of them is the connector's own, and such doubts then lead to no copy. [The options](../second-copies.md).

**Cost.** The position of a table with weights is up to 720 bytes longer. If a long transaction has kept the server from saving its slot for over a minute of other writes, a restart may still lead to a copy.

**Test.** `test_a_restart_of_the_server_brings_no_edge_back_that_a_client_has_deleted` in `python/tests/packaged/test_postgres_copies.py`.
