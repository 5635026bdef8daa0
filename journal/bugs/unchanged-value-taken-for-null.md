# From-postgres deleted an edge when another column of a wide row was updated

> Area: connectors and the chart. Status: fixed.

**How it showed.** The ids or the weight were `char(40)`, in a row of 3 KB. An update of a note was a bad record, and with `--rejects` the edge went.

**Cause.** Postgres may store any value of over 24 bytes outside a wide row, and leaves it out of an update that does not change it. That was read as null.

**Fix.** Such a value is taken from the old row. If that lacks the weight, an edge that stays needs no update, and one that moves stops the connector.

**Cost.** None.

**Test.** `test_an_update_keeps_the_values_that_postgres_leaves_out` in `python/tests/packaged/test_postgres_stops.py`.
