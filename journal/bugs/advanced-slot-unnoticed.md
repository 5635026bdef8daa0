# On Postgres from before August 2025, from-postgres ran on past a slot that somebody had advanced

> Area: connectors and the chart. Status: fixed.

**How it showed.** On 16.2 the slot was advanced while the connector was stopped. It started, skipped those changes, and ran on.

**Cause.** The slot is checked once it is held. By then the library had reported the saved position, and those servers move a slot back to
whatever they are told.

**Fix.** The stream reports no position until the slot has been checked.

**Cost.** None.

**Test.** `test_it_reports_no_position_to_a_slot_that_is_ahead` in `python/tests/packaged/test_postgres_stops.py`. It reads the reports in
the server's log, since a newer server ignores them.
