# From-postgres brought a deleted edge back when it copied a table again

> Area: connectors and the chart. Status: fixed.

**How it showed.** A delete was waiting for a synchronous replica while the connector copied a table for its weights. The edge went, came back, and stayed.

**Cause.** Postgres streams a commit before others see it. The first snapshot waits for that, and a later copy did not.

**Fix.** A copy that follows saved changes first waits for the transactions that are writing to the table.

**Cost.** The changes wait as long as those do. Transactions on other tables hold nothing up.

**Test.** `test_a_copy_waits_for_a_commit_that_is_streamed_before_others_see_it` in `python/tests/packaged/test_postgres_audits.py`.
