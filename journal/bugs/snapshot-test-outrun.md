# The test of a snapshot that goes on after kills failed by chance

> Area: connectors and the chart. Status: fixed.

**How it showed.** In CI, it waited in vain for a connector that resumes. The snapshot had ended before the third kill.

**Found by.** A developer, in a run of CI.

**Cause.** The whole copy takes under a second, and the test only polled for the moment to kill.

**Fix.** The connector runs in steps of 10 ms until it has saved some rows. The rows, the changes and the assertions are as before.

**Cost.** The test takes a few seconds longer.

**Test.** `test_a_snapshot_goes_on_after_kills_while_rows_change` in `python/tests/packaged/test_postgres.py`.
