# The status said that the cluster was full, and had no warning

> Area: moves, growth and room. Status: fixed.

**How it showed.** `fullness` stood at 1.0 for half a minute while betweenness worked on a large batch, and `warnings` was empty. And the warning
that inserts had been refused was gone once the log's leader had restarted.

**Cause.** The warning went only by what the cells had reported, and left out the room that was reserved for them. Refusals were known to the
leader alone.

**Fix.** Reserved room counts, and the warning says so. A refusal is noted in the log, with how full the cluster was. Room that is kept only for a
replay from the last checkpoint still gives no warning: the first insert that wants it gets it, and the warning would outlast the deletes that it advises.

**Cost.** A new kind of entry, and a field in the saved ledger. A 507 waits for that entry if the cluster's fullness has changed by a hundredth since the last.

**Test.** `room_that_has_long_been_reserved_is_a_warning_too` in the ledger, and `a_new_leader_still_warns_that_inserts_were_refused` in the simulation.
