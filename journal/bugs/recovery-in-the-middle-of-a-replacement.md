# A forced recovery from a log that ends in the middle of a replacement lost everything, or never became healthy

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation, with the new node's log as the only one, as it was after each step of the replacement.
Beside a voter with an older log, all was lost that had been saved since.

**Cause.** Until that node has a vote it cannot be elected, so the others elected one of their own. And if the log ended where the old and the new node both vote,
the leader found no node with which to make the replacement again, and went on waiting for the one that had left.

**Fix.** If the longest log is that of a node without a vote, the others wait while it makes the configuration's log nodes the voters, as it already did when most of them had left.
Only one node of an unfinished replacement is among those, so that it can still be finished. A change that is half made is completed with any voter as the new node.

**Cost.** None.

**Test.** `a_recovery_in_the_middle_of_a_replacement_can_go_on_from_the_new_node` and the two tests after it in `sim/tests/survivors`.
