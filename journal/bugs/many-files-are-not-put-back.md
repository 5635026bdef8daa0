# Beyond 2,048 files, removed log files went unnoticed

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** A node stayed healthy, and wrote to files that had no name.

**Cause.** The folder looked after 2,048 files in all, and checkpoints took those places.

**Fix.** The limit is now on each numbered series of names, which only the patches of a damaged log reach.

**Cost.** None.

**Test.** `a_file_comes_back_however_many_others_there_are` in `crates/node/linux/src/folder/restore.rs`.
