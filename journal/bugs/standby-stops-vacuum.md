# A to-postgres that stood by stopped VACUUM in the whole database, and ended when Postgres restarted

> Area: connectors and the chart. Status: fixed.

**How it showed.** An unrelated table grew 21-fold under VACUUM while a second connector stood by. That connector ended with status 1 at a
restart of the server.

**Cause.** It waited inside one statement, which holds a snapshot, and did so while opening its first session, where any failure is final.

**Fix.** It asks for the lock five times a second, as part of a session that is tried again.

**Cost.** A takeover may be 0.2 s later.

**Test.** `test_one_that_stands_by_holds_no_snapshot_and_outlasts_a_restart` in `python/tests/packaged/test_postgres.py`.
