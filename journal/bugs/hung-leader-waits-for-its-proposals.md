# A leader whose disk hung kept the lead for 15 s

> Area: the log, disks and recovery. Status: fixed.

**Found by** a test of faults before release 0.4.0. Its cause was then put down to appends, and not looked into.

**How it showed.** No write was acknowledged for 15.4 s. The leader logged four times that it would hand over, and then gave up its disk.

**Cause.** A leader lets its proposals end before it hands over. But applying an entry that orders a checkpoint waits for the disk, as the state of that moment is kept. So any hang did this if such an entry came within its first second, also one of syncs alone.

**Fix.** If the disk is the reason, the proposals get 250 ms. New ones are still held back.

**Cost.** Those proposals have an unknown outcome, as they would after a crash. A gateway repeats the ones that have a producer.

**Test.** `results_wait_under_four_seconds_for_a_leader_whose_disk_hangs_at_any_point_between_two_checkpoints` in the simulation.
