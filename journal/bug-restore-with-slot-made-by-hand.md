# From-postgres kept rows that a restored server had lost, if the slot was then made by hand

**How it showed.** Postgres was restored while the connector was down, and the slot was made anew, between the last lost commit and the saved place. The connector ran on.

**Cause.** Its proof was that the last commit is sent again, and a slot that is past that commit sends nothing. The slot of an idle table looks the same.

**Fix.** The position's stamp has the time at which the server started. If that differs and the slot is past the last commit, the connector
[audits](bug-rewritten-column.md) the table before it applies anything.

**Cost.** After a restart of Postgres, the changes may wait until the table has been read once.

**Test.** `test_it_notices_a_restore_after_which_the_slot_was_made_by_hand` in `python/tests/packaged/test_postgres_stops.py`.
