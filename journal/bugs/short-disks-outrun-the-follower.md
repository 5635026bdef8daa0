# On short disks, the log was cut under a follower that kept its promise

> Area: backups, the commands and Python. Status: fixed.

**Found by** an outside test of the operator's tools, before any release had it.

**How it showed.** With disks of 100 MiB and a store that took 250 ms for a sync, the archive got ten gaps in 35 s. Its lag was 2.2 s.

**Cause.** Once a write had waited for disk space, no checkpoint waited for the archive at all. Writes that wanted memory gave it 2 s, although it is promised 5.

**Fix.** Both wait for a follower that is heard from and under 5 s behind.

**Cost.** Such writes can wait up to 5 s longer for each checkpoint.

**Test.** `writers_that_lack_room_wait_for_an_archive_that_keeps_its_promise` in the sequencer, and `a_checkpoint_waits_for_the_archive_although_a_write_lacks_disk_space` in the cluster state.
