# from-postgres did not work with PostgreSQL 13, which the documents promise

> Area: connectors and the chart. Status: fixed.

**How it showed.** On 13.23 it ended with "permission denied for schema pg_toast". Past that, it would have asked for an option of version 14.

**Cause.** The check of the publication cast the names of other tables to `regclass`, which needs a right to their schemas. On later versions that
refused a publication with a table in a schema that is closed to the user. And the replication library always asks for `messages`.

**Fix.** The check compares names. For version 13, the option is taken out on the way to the server, and a scan's mark is known by its
transaction's id and place.

**Cost.** None.

**Test.** `only_a_server_that_has_messages_is_asked_for_them` in `crates/tools/connectors`, and `test_other_tables_and_upkeep_do_not_stop_it` in
`python/tests/packaged/test_postgres_stops.py`. CI has no version 13. With its `initdb` and `pg_ctl` first in `PATH`, the tests of from-postgres
pass, but for one that uses a row filter of version 15.
