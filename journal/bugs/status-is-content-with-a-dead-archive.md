# The status was content with an archive that restored nothing

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. An archive without a base had a lag of 430 ms. The warning of a dead follower ended when the nodes restarted.

**Cause.** The lag was that of the segments alone, and only the nodes' memory knew of it.

**Fix.** The follower also reports for how long it has lacked a base. From format 18 the log notes when it gave up waiting for an archive, and the lag counts on from that. A restart no longer ends the warning, so `backup --unfollow` does.

An outside test of the fix found that the next leader undid `--unfollow`, by what it had heard before. So the log counts those commands, and each report notes the count that it was heard at (`test_the_next_leader_has_forgotten_an_archive_that_was_given_up`).

**Cost.** The status warns while a first base takes over 5 s, which is true: nothing could be restored.

**Test.** `test_an_archive_without_a_base_is_behind` and `test_a_dead_archive_is_warned_of_after_restarts_until_it_is_given_up`.
