# A restart of Postgres made from-postgres insert every row again

> Area: connectors and the chart. Status: fixed in part.

**Found by** an outside test of the connectors.

**How it showed.** A load was booked, delivered and deleted by a client, while its row stayed. After `pg_ctl restart` its edge was back, and was booked again.

**Cause.** After a restart the server may be [an older copy with a slot made by hand](restore-with-slot-made-by-hand.md). If the rows' versions could not rule that out, the table was copied again.
They cannot if the last changes were deletes or were made under a savepoint, or if the user may read only single columns.

**Tried.** The position had the last 64 places that the slot had been told, and a slot at one of them led to no copy. That [let a lost weight go unnoticed](restored-slot-meets-an-old-place.md), so it was undone. [The options](../second-copies.md).

**Tried next.** The doubt stayed, and each row was looked up in the graph, and saved only if its edge was there with another weight (b72221aa). An outside test of the connectors found three bugs in that:

- The table was read ahead of the stream, so results under load showed halves of transactions.
- One request for each `src` held the changes up for 129 s at 200,000 rows.
- A measure that shows no edges stopped the feed for good.

**Fix.** The comparison is gone. [A seal](../second-copies.md#a-seal) proves that the server has lost nothing, whatever the last changes were.

An outside test of that fix found two holes. A transaction that was prepared before the seal, and committed on a restored server, left a wrong weight. So where transactions can be prepared, a seal, and so the slot, waits for all older ones to end.
And a harmless rewrite made every row newer than the seal, which now is renewed then.

**Cost.** 26 transaction ids and four rollbacks whenever a table with weights falls idle, so at most once a second. The slot stays at its last commit until then. The position is up to 350 bytes longer.

**What is left.** The seal does not show what was changed after a restore, before the slot was made again. The rows' versions do. So the table is still copied if the user may read only single columns, or if over 50,000 rows are newer than the seal.

**Test.** `test_a_restart_of_the_server_brings_no_edge_back_that_a_client_has_deleted` and `test_restarts_are_not_held_up_and_apply_no_row_again` in `python/tests/packaged/test_postgres_copies.py`. The first one's case with a grant on columns is expected to fail.
