# Two replaced log nodes that booted again founded a second log with a wiped one

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** They had empty disks and their old configuration. With the wiped node they acknowledged a write, which was then lost, and
the real nodes aborted.

**Cause.** An empty log's members are the first voters, and the recovery asked only those, although the node's own configuration said that
they had left.

**Fix.** A log node neither asks nor answers the nodes that its configuration marks as left, and also asks those that it lists as holding
the log now.

**Cost.** None.

**Test.** `replaced_nodes_that_boot_again_found_no_second_log_with_a_wiped_one` in `sim`.
