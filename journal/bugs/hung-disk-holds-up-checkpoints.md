# A node that was excused from being a straggler held up all checkpoints for ever

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A review found it. In the simulation, one of nine nodes had a disk whose appends hung. Results went on, but no checkpoint became stable again, so the log was never cut.

**Cause.** A checkpoint waits for each replica that is trusted, and only a quarantine ends the trust in a live node. Two rules kept the quarantine off.
A node that said that its disk hung was no longer reliable, and the lags of unreliable nodes were not counted.
And a node that lacked only one of its large checkpoints was held to be busy, however long that lasted. A disk that has the space for the leader's estimate of a chain, and not for the chain, causes that.

**Fix.** The lags of a node whose disk hangs are counted. Only a cell that has been loaded is excused on a busy node. A fetch still gets its time by the size of the cell.

**Tests.** `a_worker_whose_writes_all_hang_does_not_keep_the_log_from_being_cut`, in the simulation, and `a_node_that_never_gets_one_of_its_large_checkpoints_does_not_hold_them_all_up_for_ever`.
