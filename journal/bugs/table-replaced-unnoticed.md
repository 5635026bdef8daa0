# A table that was swapped, made again or taken out of its publication went unnoticed

> Area: connectors and the chart. Status: fixed.

**How it showed.** The graph stood still, or lacked changes for good, while from-postgres ran on with a lag of 0.

**Cause.** The table was checked once for each connection, and the publication once for each process. The position said nothing of the
publication.

**Fix.** The position has the database, the table, and the versions of the catalogue's rows that put the table in the publication. The
connector compares them every second, and also looks whether the table still has its unique index, has no child, and is logged.

**Cost.** Six small queries a second, which lock no table. Any `ALTER PUBLICATION` of settings, name or owner stops the connector for good,
as does a unique index that is missing for a moment. One that is dropped and made again between two looks goes unnoticed.

**Test.** `test_it_stops_when_its_table_changes_under_it` in `python/tests/packaged/test_postgres_stops.py`.
