# Stale reads failed unless every node had restarted

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** Two of three nodes crashed, and one returned. Reads with `min_batch` got 503 until the third was back.

**Cause.** Only a node that had just started asked for stand-ins, and only one that was recovering named any. A leader that had lost its majority also
still said that it led.

**Fix.** A node asks again after 3 s without a leader, any log node names the stand-ins, and no node says that it leads unless it does.

**Cost.** Where log nodes are workers, each node calls the leader every 2 s.

**Test.** `stale_reads_go_on_when_two_nodes_crash_and_one_returns` in `crates/testing/sim/tests/dead_log_node.rs`.
