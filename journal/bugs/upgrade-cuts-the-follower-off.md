# A rolling upgrade cut off a follower that still ran 0.4.0

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of the upgrade found it. Once the last node was upgraded, the follower said that no quorum was within reach, and the archive got a gap.

**Cause.** The format rose when all members offered it, and a follower is no member.

**Fix.** A follower offers its format too, in a call that old nodes overlook. The leader raises the format no further than the followers that it waits for know, and its status says so.

**Cost.** The fixes of a new format wait for the follower's upgrade.

**Test.** `the_format_is_raised_no_further_than_a_follower_offers`.
