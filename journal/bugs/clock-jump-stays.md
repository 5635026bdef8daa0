# A jump of all clocks for 5 s put batch time ahead for a month

> Area: requests and claims. Status: fixed in part.

**How it showed.** After the clocks had been a day ahead for 5 s, live offers were gone, and a pair that was blocked for another hour was granted. The status had no warning.

**Cause.** Batch time took any step forward that a majority's clocks made, and gave back 1 s in 32.

**Fix.** Each log node [holds a step](../clock-steps.md) against its uptime. The status, the metrics and an alert show the offset.

**Cost.** A true correction of most clocks is followed up to an hour late, unless all log nodes are restarted.

**Test.** `a_jump_of_all_calendars_ends_no_offer_and_is_shown_while_it_lasts`, and the five after it.
