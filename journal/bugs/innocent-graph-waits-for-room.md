# After a forced recovery, a graph that had not grown waited for room

> Area: the log, disks and recovery. Status: fixed.

**Found by.** The simulation, when a change to the witnesses shifted its timing.

**How it showed.** One graph had grown into another's room in the lost history. Both went on from checkpoints, and it was the other that waited.

**Cause.** The largest cells were taken from an overfull node first, and the two graphs were of about one size.

**Fix.** From format 16, those go first that have grown the most beyond what the surviving log had reserved.

**Cost.** None.

**Test.** `an_adopted_checkpoint_waits_for_room_and_says_so_and_goes_on_whole_once_there_is_some` in `sim`.
