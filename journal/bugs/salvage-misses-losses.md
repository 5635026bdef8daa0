# A salvage lacked acknowledged updates, and did not say so

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** It ended with 0 and 4,000 of 10,000 edges from a shortened log, and with 1 of 1,000 when a standby had the vote.

**Cause.** It judged a log by its own frames, and counted the configured log nodes. It also skipped the comparison with the last result while any job ran.

**Fix.** It compares the log's end with every folder's `witnessed`, and needs a majority of the last voters too. It skips the comparison only if something is due in the running job.

**Cost.** None. A witness notes its sighting once a second, so a log that lacks only its last second may still pass.

**Test.** `logs_that_end_before_what_a_witness_has_seen_are_a_loss` and `a_salvage_is_held_to_the_last_result_while_…`.
