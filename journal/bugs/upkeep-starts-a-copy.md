# Routine upkeep made from-postgres copy its table again

> Area: connectors and the chart. Status: fixed in part. Summary: Routine upkeep made from-postgres copy its table again

**Found by** an outside test of the clients and connectors.

**How it showed.** A load was delivered and deleted from the graph, while its row stayed. After the drop of an empty partition, or a `VACUUM FULL` of a table that is partitioned or published with all others, its edge was back, and was booked again. Release 0.4.0 has it too.

**Cause.** Any change of a part's version [counted as a change of weights](exchanged-or-unlogged-rows.md).

**Fix.** The rows decide. A stamp has the oldest transaction that was under way. A part can have weights that the stream lacks only if it has been attached since, or was unlogged, and the way back from that makes all its rows new.
So the table is copied only if a part with rows has been attached, or has been altered and has no older row. The ends are audited as before.

**Cost.** One more reading of the table at such an audit.

**What is left.** These still cause a copy. No fix was tried.

- A migration that rewrites all rows of such a table, as for a column with a random default. It looks just like a time without a log.
- The same upkeep together with a restart of the server, with a grant on single columns, or in a partition whose rows are all newer than the connector's last look.
- A partition that is attached, or dropped, just before or after it is written.
- While the connector is behind: an update, the drop of a column before the ends, and an alteration of the weight. The columns seem to have traded names. Their order alone would not show a trade with a column that is not read.
- On Postgres 18, a rewrite and a restart while the connector is stopped.

**Test.** `test_the_upkeep_of_partitions_applies_no_row_again` in `python/tests/packaged/test_postgres_copies.py`, and the one after it. Its case with a random default is expected to fail. The other four have no test.
