# Inserts got 507 for disks that had room

> Area: the log, disks and recovery. Status: fixed.

Both cases stopped a run on twelve machines.

- **A disk's size counted blocks that were kept for others.** Each machine's claimed 252 GB and could give 24. A node keeps at most a tenth of its disk in reserve, so inserts stopped with 11 GB free.
  The size is now what is used and what can still be written.
- **Dead workers counted as low on disk.** Inserts stop once no majority is left beside the low disks, so a lost zone and two low disks of twelve were enough. Workers need no majority, and now only the live ones count.

**Tests.** `blocks_that_are_kept_for_others_…` in `linux`, and `a_lost_zone_and_two_low_disks_stop_no_inserts` in `cluster-state`.
