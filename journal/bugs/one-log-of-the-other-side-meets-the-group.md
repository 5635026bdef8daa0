# After a run on old copies, one newer log disk was spliced or overwritten, or stopped its node

> Area: the log, disks and recovery. Status: fixed.

**Found by** the simulation, once it could put back any disks.

**How it showed.** All log nodes ran on old copies, and one then got its newer disk back. Both sides had elected the same node in the same term, so different entries had the same id.
Raft took the one log for a part of the other. Or it overwrote entries that had been committed, and kept no copy. Or an assertion of openraft failed.

**Cause.** A term and an index named an entry only while most disks kept what they had promised.

**Fix.** Each term has [a random timeline](../timelines.md). A node that starts compares its log's with the others', and most voters decide.

**Test.** `the_two_sides_of_a_fork_never_use_one_id_…` and `one_log_of_the_other_side_never_overrules_most_voters_…` in `sim`.
