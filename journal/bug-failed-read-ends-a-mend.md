# A forced recovery dropped saved updates if a peer's read failed while the longest log was mended

**How it showed.** On real nodes. The longest log had one bad byte, and a shorter one had that entry. Its reads failed for 2 s, and the cluster came up healthy with 1,000 of 1,250 edges.

**Found by.** One tester suspected it from the code, and another showed it.

**Cause.** A node answered a failed read just as it did an entry that it lacked. So the log counted as beyond mending.

**Fix.** It says that it lacks an entry only if it does, or if reads have failed for the 30 s after which that counts as damage. Otherwise it is asked again.

**Cost.** One more answer on the wire. The recovery may wait those 30 s.

**Test.** `also_if_the_reads_of_the_node_that_can_mend_it_fail_for_a_moment` in `sim/tests/survivors`.
