# After a recovery and its replacements, a log that could not be read for 30 s was written over

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes. Two lost nodes had been replaced, and the log's cut was still from before. One node lost its disk, and no node could read its entries for 48 s.
One of them then wrote new voters over its entries, and 50 to 200 acknowledged edges were lost.

**Found by.** A tester who was trying to break [an earlier fix](unreadable-log-is-written-over.md).

**Cause.** All that it could read was the cut, by which the recovery had not begun and most voters had left.

**Fix.** A damaged log gets no new voters if its term is of the new generation, or cannot be read either. [The same test](failed-read-deletes-a-returned-log.md) keeps it from being thrown away.

**Cost.** If a recovery from a damaged log is interrupted, and then turns out to need other voters, it has to be forced again.

**Test.** `an_unreadable_log_whose_cut_names_the_nodes_that_were_lost_is_kept` in `sim/tests/survivors`.
