# After a missing log node had returned, a result came 0.2 s late

> Area: connectors and the chart. Status: fixed.

**How it showed.** `stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away` took 306 ms for a result where it allows 250. A change to checkpoints had only shifted its timing.

**Cause.** A node keeps its stand-ins until it has reached a leader, and it tried that every 300 ms, even if it had heard of one meanwhile. So for up to that long, nodes disagreed on who ran a cell, and its pages went astray.

**Fix.** `reach_leader` also tries when the node hears of a new leader.

**Cost.** None.

**Test.** The same one, unchanged.
