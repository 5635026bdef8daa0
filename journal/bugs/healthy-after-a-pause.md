# After a pause of the log's nodes, the cluster said healthy on the word of heartbeats from before it

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Three workers were killed while the log's nodes were paused. For 0.7 s after those woke, the status was healthy.

**Cause.** The leader's clock moves at most 400 ms across a pause, so that nobody is taken for silent. The age of a heartbeat was read from
the same clock.

**Fix.** The leader remembers how much time its clock has left out, and adds that to the age of each heartbeat from before.

**Cost.** None.

**Test.** `after_a_pause_of_the_log_no_heartbeat_from_before_makes_the_cluster_healthy` in `sim`.
