# Emptying one log disk after another, each as soon as the status said `healthy`, stopped the cluster for good

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation the status still said `healthy` just after a follower had been restarted on an empty disk. The next disk
was emptied, and the log waited for a forced recovery.

**Cause.** The leader took a voter for recovered until it had been silent for 0.7 s. The contract allows a status that old. But since the log
refuses to go on with most of its disks empty, acting on it costs much more than it did.

**Fix.** For each status the leader asks the other voters whether they are recovered. One that says no, or whose connection is refused, is
reported at once. What the status says of workers may still be up to 2 s old.

**Cost.** One more kind of call, beside the leader's proof. Just after a voter falls silent, a status takes 0.4 s.

**Test.** `each_log_disk_in_turn_may_be_emptied_as_soon_as_the_status_says_healthy` in `sim`.
