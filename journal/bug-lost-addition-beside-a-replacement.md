# After a forced recovery, the log of a grown cluster stayed at two of its three replicas

**How it showed.** In the simulation, the surviving log was from before the third node was added, and a `replace` was unfinished. Once that had been run again, the third node never got its vote back.

**Cause.** The leader makes a lost addition again only while all log nodes on the board are settled ones in its configuration. It had read that when the new node was still joining.

**Fix.** A new node that has taken another's place on the board stands for that one.

**Cost.** None.

**Test.** `so_is_a_lost_addition` in `sim/tests/survivors`.
