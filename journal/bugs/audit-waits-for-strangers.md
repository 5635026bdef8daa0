# From-postgres stood still, and said nothing, while a transaction on another table was open

> Area: connectors and the chart. Status: fixed.

**How it showed.** An audit had found a difference, and a long transaction was open elsewhere on the server. The connector neither went on nor stopped until that ended.

**Cause.** A difference may be only a commit that others do not see yet. Before it looked again, the audit waited for every transaction of the server.

**Fix.** It waits only for those that are writing to the table.

**Cost.** None.

**Test.** `test_an_audit_waits_for_no_transaction_on_another_table` in `python/tests/packaged/test_postgres_audits.py`.
