# A slot that was made beforehand stopped a sound feed of Debezium's

> Area: connectors and the chart. Status: fixed.

**How it showed.** The graph stayed empty, with "a row is inserted that is there already" or "a row is changed that was never there". The table was sound.

**Cause.** The checks assumed that a change with a later place and time than the snapshot is not in it. But Debezium pins its snapshot only if it has just made the slot. Otherwise what commits before it reads the table is in both.

**Fix.** A row's first change is not held against the snapshot if it committed before Debezium read the snapshot's last row. That time is the record's own `ts_ms`, by Debezium's clock, so a minute is added.
Applying such a change again is harmless, since each row ends as its last change leaves it.

| option | why not |
|---|---|
| Never doubt a row's first change | Most rows are changed once. The checks would miss nearly every table that is not as its operator said. |
| Wait for a change that the snapshot surely lacks | There is none: a later change may always have undone it before the table was read. |

**Cost.** During that time the checks miss a misdescribed table. If Debezium's clock is over a minute behind the database's, a sound feed may still stop.

**Test.** `a_rows_first_change_need_not_fit_a_snapshot_that_was_read_after_it`.
