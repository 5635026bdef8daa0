# After a forced recovery from a log that had lost its beginning, the cluster did not come up again

**How it showed.** In a random search in the simulation. No log had kept the entry that founds the cluster, so the recovery began a new, empty history, which took writes.
After a restart the nodes said for ever that their logs were of different clusters.

**Cause.** The damaged log still bears the old history's name, in its term's file and in the entries behind the damage. With the new one's too it counts as foreign.

**Fix.** None yet. Setting a named log aside when no log has any entry did not mend the test's case, probably as an entry before the founding survives there.
Such a log would have to be set aside whenever the one that is gone on from has no founding, which a node's report does not say.

**Cost.** None.

**Test.** `so_does_one_that_starts_anew_on_a_damaged_log` in `sim/tests/survivors` is expected to fail. The one before it shows the way round.
