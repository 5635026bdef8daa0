# `waiting_ms` started again under a new leader

> Area: moves, growth and room. Status: fixed.

**How it showed.** The status gave 37 ms, beside the problem "an update has waited 33 s".

**Cause.** The figure went by the log's clock, which stands still while there is no leader.

**Fix.** It is at least what the leader's own clock says, by which the problem is judged too, less a second for that clock's sampling.

**Cost.** None.

**Test.** `an_updates_wait_goes_on_while_the_log_has_no_leader` in the simulation.
