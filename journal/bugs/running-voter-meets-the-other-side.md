# A voter that was only cut off brought its log into a run on old copies

> Area: the log, disks and recovery. Status: fixed.

**Found by** the simulation, with three of four voters put back from old copies while the fourth was cut off or paused.

**How it showed.** When the fourth was reached again, Raft overwrote committed entries of one side and kept no copy, or an assertion of openraft failed.
With that mended, the cluster still said that it was healthy if the fourth had seen the higher term.

**Cause.** Logs were compared only when a node started. That was enough for three voters, where old copies cannot start without all of them. Four can start without one.
And a witness showed its bookmark only after news of a later entry than it had seen, which a log of a lower term never sends.

**Fix.** A candidate shows its line with each request, and a leader does unless the follower has just answered in its term. A node refuses a caller whose log has forked from its own, and asks all voters for theirs.
The one that is outvoted starts over, and so puts its log into the quarantine. A witness that is told nothing shows its bookmark every 3 s.

The fences could not carry the check, as a node that has lost its vote meanwhile is fenced by nobody after the next restart.

**Test.** `a_voter_that_was_only_cut_off_…` and `a_voter_that_was_only_paused_…` in `sim`.
