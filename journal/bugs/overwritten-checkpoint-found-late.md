# An overwritten checkpoint is found after 111 s

> Area: the log, disks and recovery. Status: fixed. Summary: An overwritten checkpoint is found after 111 s

**Found by.** An outside test of the workers' files.

**How it showed.** Half of a resting node's checkpoint was overwritten. It was mended after 111 s, where 40 are promised, and the status was healthy all along.

**Cause.** A file was read whole only if it was in use at two looks a minute apart, which can take two minutes.

**Fix.** Each file has its own time, and is read 30 s after it was first seen or last read.

**Cost.** Files that last are read twice as often. A node with more of them than it reads in five seconds still takes longer, by that time.

**Test.** `a_checkpoint_whose_middle_is_overwritten_is_sound_again_within_40_s_whenever_that_happens` in the simulation.
