# A `replace` that was still waiting undid its own call-off, and one that was repeated took a rival's success for its own

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes. `drain` called a replacement off between two of the command's questions. It was then made all the same, the file had both nodes as left, and the cluster did not restart.
And of two interrupted replacements of one node, the one that had lost ended by listing a node without a vote as a log node.

**Found by.** A tester who was trying to break [an earlier fix](called-off-replacement-is-made.md), which had caused the second.

**Cause.** The ledger forgot a withdrawn node, so the next question listed it again. A replacement counted as made if the new node was on the board and the old was not.

**Fix.** The ledger remembers which nodes have left the log or were withdrawn, and refuses them. At first that held only for log nodes, and another tester showed the same for the `add` of a worker. A replacement is made only if its new node votes.

**Cost.** A few bytes in the ledger for each such node.

**Test.** `a_change_that_was_called_off_is_refused_from_then_on` and the two after it in `testing/sim/tests/late_machines.rs`.
