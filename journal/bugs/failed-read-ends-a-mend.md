# A forced recovery dropped saved updates if a peer's read failed while the longest log was mended

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes. The longest log had one bad byte, and a shorter one had that entry. Its reads failed for 2 s, and the cluster came up healthy with 1,000 of 1,250 edges.

**Found by.** One tester suspected it from the code, and another showed it.

**Cause.** A node answered a failed read just as it did an entry that it lacked. So the log counted as beyond mending.

**Fix.** It says that it lacks an entry only if it does, or if reads of that entry have failed for the 30 s after which that counts as damage. Otherwise it is asked again.
At first those 30 s were counted for the whole log, so one old bad sector used them up, as a third tester showed. They now begin again whenever less can be read.
A fourth showed that this was compared with the worst that had ever been, and not with the last time.

**Cost.** One more answer on the wire. The recovery may wait those 30 s. A disk that keeps getting worse and better again never counts as damaged.

**Test.** `a_damaged_log_is_mended_if_the_reads_of_the_node_that_can_do_it_fail_for_a_moment` and the one after it in `sim/tests/survivors`, and the one in `log/consensus/src/life.rs`.
