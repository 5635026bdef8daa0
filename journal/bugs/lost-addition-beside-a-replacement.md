# After a forced recovery, the log of a grown cluster stayed at two of its three replicas

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation, the surviving log was from before the third node was added, and a `replace` was unfinished. Once that had been run again, the third node never got its vote back.
So it was beside an unfinished `add`.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** The leader makes a lost addition again only while all log nodes on the board are settled ones in its configuration. It had read that when the new node was still joining.

**Fix.** A new node that has taken another's place on the board stands for that one, and one that was being added counts once it votes.

**Cost.** None.

**Test.** `a_lost_addition_is_made_again_beside_an_unfinished_change` and `a_lost_addition_is_made_again_if_another_is_finished_first` in `sim/tests/survivors`.
