# The status did not say why two of three log nodes elected no leader

> Area: the log, disks and recovery. Status: fixed.

**Found by** killing a log node and the standby of six real nodes.

**How it showed.** Writes stopped, as two of four voters are no majority. After 65 s the status still said only that it could reach no leader. Nothing pointed to the standby, which looks like any worker.

**Cause.** Only a node that had restarted gave a reason.

**Fix.** A log node that has had no leader for 2 s asks the voters, and names the silent ones if they are half or more.

**Test.** `while_a_log_node_and_the_standby_are_lost_the_status_names_them_…` in `sim`.
