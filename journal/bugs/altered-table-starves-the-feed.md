# From-postgres applied nothing for as long as its table was altered more often than it could be audited

> Area: connectors and the chart. Status: fixed in part.

**How it showed.** With `ALTER COLUMN … SET STATISTICS` in a loop, or an empty partition that was dropped and made again, one audit followed the other.
No change reached the graph, the slot held the WAL back, and a new graph got no snapshot.

**Cause.** Before it saved a change, the connector compared the catalogue with the stamp of its last audit, also if the change was older than that stamp.
The first checksum and the copy began again at any difference.

**Fix.** An audit notes a place in the WAL before it takes its stamp. The changes up to there are saved without another comparison, since what is done
to the table later cannot bear on them, and the next audit has that still. A short session stays long enough to advance the slot. The first checksum and the
copy begin again only if the table may have had other rows.

**Still open.** A copy does not begin while the table is rewritten, or loses a partition, during every reading. The catalogue cannot tell that from rows that
are only visiting, which no later audit would notice once they were copied. Holding the table's lock from the audit to the end of the copy would do, but would make
that upkeep, and every writer behind it, wait for both. For the like reason the changes still wait if the ends were rewritten both before and during an audit,
or [if partitions with rows move during each](partition-moves-during-an-audit.md).

That lock was tried in SQL, on Postgres 15. One connection held it, the upkeep waited for it, and the census then waited behind the upkeep, as it has a connection of its own. Postgres saw no deadlock.
The census and an insert of the application both hung until their timeouts of 8 s. So the lock would stop the user's own database, for the sake of a feed that loses nothing by waiting.

**Cost.** An audit may begin up to a second later.

**Test.** `test_it_keeps_up_with_a_table_that_is_altered_all_the_time` and `test_it_copies_a_table_that_is_altered_all_the_time` in `python/tests/packaged/test_postgres_ddl.py`.
The latter's case with partitions is expected to fail.
