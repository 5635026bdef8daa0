# A gateway that had heard a second log asked the leader without end

> Area: the log, disks and recovery. Status: fixed in part.

**Symptom.** `a_second_log_that_is_restarted_before_it_hears_the_cluster_overrules_nothing` never ended: a gateway asked the leader for news again and again, and no time passed.

**Cause.** It had heard of a later index than the leader's log had, so it threw each answer away as outdated. Its catalogue then kept another version, and so the leader answered the next call at once.

**Fix.** After such an answer the gateway pauses.

**What is left.** Until the group's log has passed that index, the gateway keeps what it has heard from the second log. A fix takes the timeline in the answer, so that a gateway can tell a fork from a late answer.
