# Debezium's placeholder for an unchanged value became a vertex

> Area: connectors and the chart. Status: fixed.

**How it showed.** With `--row-key` and text ids, an update of three rows' weights left one pair, whose carrier was `__debezium_unavailable_value`. The connector ran on.

**Cause.** Postgres leaves an unchanged value out of an update if that is stored out of line, which in a wide row happens even to a UUID. Debezium writes a placeholder, and the connector read the new edge from `after` alone.

**Fix.** The end comes from the map of the rows, or with `--trust-table` from the old row. With a map the old row is not used, since Debezium fills its unlogged columns with their defaults.
An update of the primary key comes as a delete and an insert at one place, so that insert takes the ends of the row that has just gone. If nothing has the value, the feed stops.

That was wrong at first for a change that the snapshot may show already. The snapshot can have a later row under the old key, whose end the moved row then kept for good.
Such an insert now takes the ends that the snapshot has under the new key. If it has none, the feed stops, which it may so do needlessly within a minute of the snapshot.

**Cost.** A feed of 0.3.0 that has such a vertex is refused at its next start, as the checksum of its rows differs. Its graph is wrong, and must be made again.

**Test.** `the_placeholder_for_an_unchanged_end_stands_for_that_end`, the one after it, and `a_placeholder_whose_value_no_record_has_stops_the_feed`.
