# A leader with a slow disk kept leading, because a follower's had been slow a little earlier

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The checker's story `stalls` had no result for 7 s. A follower's syncs had been mended 8 s before the leader's became slow.

**Cause.** A leader hands over only if a majority has written far faster, which among three is both followers. Each remembered its slowest write for 10 to 20 s.

**Fix.** It remembers it for 2 to 4 s, or until its next writes have ended.

**Test.** `a_leader_with_slow_syncs_hands_over_although_a_follower_had_them_a_few_seconds_ago`.
