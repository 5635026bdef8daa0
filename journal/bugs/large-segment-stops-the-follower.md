# One large segment stopped the follower for good

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. Over a link of 250 kB/s, the same 22 MB were sent again and again.

**Cause.** The S3 library gives a whole request 30 s, and a segment has no bound in bytes.

**Fix.** Segments are written and read without that limit. A write gets 30 s and a second for each 100 kB, and a try that runs out is made again with four times as long. So a request that hangs is still given up. Without the allowance for its size, the first case was still behind after 140 s. A bound on segments would not do, as one batch can be of any size.

**Cost.** The tries that were too short waste up to four thirds of the last one's time.

**Test.** `a_transfer_outlasts_a_request_that_hangs_and_a_link_that_is_slow`.
