# A lost member kept a cluster on the old format, and nothing said so

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the members, by reading.

**How it showed.** With one member lost for good, all others ran the new program, and the fixes of format 16 stayed off.

**Cause.** The format waits for every member, as a silent one may be going back to the old program. The status did not name that wait.

**Fix.** Once all live members know a later format, a warning names the silent ones, and says to start, drain or replace them.

**Cost.** None.

**Test.** `the_status_names_a_lost_member_that_holds_the_format_back_and_a_drain_ends_that` in `cluster-state`.
