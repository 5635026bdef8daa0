# There were no stale reads if a standby had the longest log

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** Four of five voters ran after a power cut, and `min_batch=0` got 503.

**Cause.** Only the longest log served them, and readers ask only log nodes.

**Fix.** The longest of the log nodes' logs serves. That is no older a state than when the longest log is on the absent node.

**Cost.** Results that only the standbys know of are not shown until there is a leader. If those log nodes are a checkpoint behind, their cells cannot load.

**Test.** `stale_reads_go_on_although_the_standbys_have_the_longest_logs`.
