# Debezium's snapshots ended claims, or went unnoticed

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors, which ran Debezium itself.

**How it showed.** After an incremental snapshot, the repeat of a delete ended a claim, lost an edge, or stopped a feed from MySQL. With unwrapped rows, a second whole snapshot left the edges of deleted rows.

**Cause.** An incremental snapshot's row overwrote most of what was remembered of the row's last change. And unwrapped rows had rules of their own, by which every row that was not deleted was of one kind.

**Fix.** Such a row is no change, and leaves the last one as it is. An unwrapped row gets its kind from its op, by the same function as an envelope, so the same rules apply and the special one is gone.
A position that release 0.4.0 saved within such a snapshot says that the snapshot is over. The records that a start reads again correct that.

**Cost.** From other databases than Postgres, an unwrapped incremental snapshot stops the feed unless `add.fields` has `source.snapshot`.

**Test.** `edges_and_claims_are_the_tables_whatever_is_repeated` now has incremental snapshots. Also `a_second_whole_snapshot_of_unwrapped_rows_stops_the_feed` and `an_incremental_snapshot_leaves_no_doubt_of_a_place_that_was_passed`, all under `crates/tools/connectors/src/inward/table`.
