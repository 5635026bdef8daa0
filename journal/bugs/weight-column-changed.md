# A weight column that was dropped or added left wrong weights

> Area: connectors and the chart. Status: fixed.

**How it showed.** After a drop the connector stopped, was started again, and went on with a weight of 1 for new rows. After an addition,
old rows kept a weight of 1. A drop and an addition in one statement were never noticed.

**Cause.** The columns were chosen afresh at each start, and the position did not have them.

**Fix.** The position has each column's number, which is never given out again, and its kind of type. They are compared at the start and
every second. That also refuses other `--src`, `--dst` or `--weight`.

**Cost.** A change of type stops the connector, unless it is among the integers, or between `text` and `varchar`.

**Test.** `test_it_stops_when_its_table_changes_under_it` and `test_a_weight_that_is_added_stops_it_and_harmless_changes_do_not` in
`python/tests/packaged/test_postgres_stops.py`.
