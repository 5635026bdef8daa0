# From-postgres kept rows that a restored server had lost, if the slot was then made by hand

> Area: connectors and the chart. Status: fixed.

**How it showed.** Postgres was restored while the connector was down, and the slot was made anew, between the last lost commit and the saved place. The connector ran on.

**Cause.** Its proof was that the last commit is sent again, and a slot that is past that commit sends nothing. The slot of an idle table looks the same.

**Fix.** The position's stamp has the time at which the server started. If that differs and the slot is past the last commit, the connector
[audits](rewritten-column.md) the table before it applies anything. Weights are in no checksum, so the position also names the last eight rows that were written and
not deleted, and the server must have no older version of any. If all have been deleted, or the user may read only single columns, the table is copied again. It is also if one of them has any other
version, or any row is newer than all saved changes, unless the stream has a change to that row. The lost transaction may have begun before the row was made, and
a weight may have been changed between the restore and the new slot.

**Cost.** After a restart of Postgres, the changes may wait until the table has been read once, or twice if it has weights. Such a table was
[often copied for nothing](restart-applies-rows-again.md). Its position is up to 480 bytes longer.

**Test.** `test_it_notices_a_restore_after_which_the_slot_was_made_by_hand` in `python/tests/packaged/test_postgres_stops.py`, and
`test_a_restore_that_loses_only_a_weight_behind_a_slot_made_by_hand` and `test_weights_that_a_restored_server_has_and_its_new_slot_lacks` in `test_postgres_audits.py` beside it.
