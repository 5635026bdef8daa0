# After Postgres was restored or failed over, from-postgres ran on and skipped committed rows

> Area: connectors and the chart. Status: fixed.

**How it showed.** The server was started from an older copy. The connector stopped, its supervisor started it again, and once the new WAL
had passed the saved place it ran on: 900 rows never arrived, and 1,000 that were gone stayed. A connector that was down meanwhile never
said a word.

**Cause.** The only check was that the WAL reached the saved place, which soon is true again. The verdict was saved nowhere.

**Fix.** A loss is saved with the position, and no connector goes on from there. The position also has the timeline, the table's last
commit, and a mark for each scan. Each session has the server send the stretch from the slot to the saved place again, and compares.
`postgres/history.rs` has the rules.

**Cost.** The position is longer. After a reconnection the last transaction may be sent again, and passed over. A slot that was made by hand
hides all this, which is [a bug of its own](restore-with-slot-made-by-hand.md).

**Test.** `test_a_server_that_went_back_while_the_connector_was_down`, `test_a_server_that_lost_rows_which_only_the_snapshot_saw` and
`test_it_follows_a_promoted_replica_that_lost_nothing` in `python/tests/packaged/test_postgres_stops.py`.
