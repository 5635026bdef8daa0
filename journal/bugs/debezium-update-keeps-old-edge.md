# An update of Debezium's without its old row left the old edge in the graph

> Area: connectors and the chart. Status: fixed.

**How it showed.** A table's key was `id`, and a row moved to another carrier. The graph had both edges, and from-kafka said nothing.

**Cause.** A missing or unreadable old row was taken to mean that the ends had not changed.

**Fix.** That is believed only if the record's key has the ends. Otherwise the connector stops. An unreadable old row is a bad record, and
so is one that is all zeros outside the key, as Debezium fills in columns that were not logged. If an update is set aside for one of its
rows, the other still applies.

**Cost.** Updates that have neither an old row nor a key with the ends used to be taken. The delete of a true edge (0, 0) is refused if the
table has another key, and no other column with a value.

**Test.** `a_change_of_debezium_says_which_edge_went_or_is_refused` in `crates/tools/connectors`, and
`test_an_update_that_hides_its_old_edge_stops_it` in `python/tests/packaged/test_kafka.py`.
