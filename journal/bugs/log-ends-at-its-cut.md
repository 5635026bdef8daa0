# After a forced recovery from a log that was damaged just after its cut, a graph never published again

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In a random search in the simulation. Writes were acknowledged, and the status said for ever that the graph was working on the generation's first batch.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** The ledger that is saved at a cut still needs the entries before it. Only a later entry says that a checkpoint has taken their place, and the damage had taken that.
The recovery passed the checkpoint over, as the log seemed able to make it again.

**Fix.** A graph that needs an entry at or before the cut counts as having lost its checkpoint. So it adopts the best that there is, also from nodes that were named as lost, or else is stranded.

**Cost.** None.

**Test.** `a_log_that_ends_at_its_cut_goes_on_from_the_checkpoint` and the one after it in `sim/tests/survivors`.
