# A repeat from MySQL kept a deleted edge, if a statement had waited for a lock

> Area: connectors and the chart. Status: fixed.

**How it showed.** A row was inserted in second 10 and updated in second 11. A delete that had begun in second 10 came last. After a repeat of all three, the graph had the edge for good.
With an insert that had waited, the repeated delete ended a claim. The records were written by hand, not by Debezium.

**Cause.** A repeat had to have a lesser place and no later time than the row's last change. But MySQL's log has the time at which a statement began.

**Fix.** That log is in the order of the commits. So a change is a repeat if it has a lesser place, and no later time than *any* change of its row.

**Cost.** A remembered row takes 8 bytes more.

**Test.** `a_repeat_is_known_although_a_statement_that_waited_for_a_lock_has_an_earlier_time`, and the property test after it, whose times now run backwards too.
