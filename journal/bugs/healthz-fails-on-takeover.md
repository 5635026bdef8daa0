# `/healthz` failed on nodes that had long caught up

> Area: the gateway and keys. Status: fixed.

**How it showed.** Once, on a healthy cluster, four seconds after the last fault. Polled every millisecond, it failed for up to 0.9 s on
gateways that had never been down, whenever another node died or came back. A load balancer would drop them just when they were needed.

**Cause.** A node was ready only while every copy on it had loaded, and the leader may give it a new one at any time.

**Fix.** A worker that has once loaded all its copies stays ready until it ends. Copies that are still loading show in the status.

**Cost.** None.

**Test.** `a_node_that_has_caught_up_stays_ready_while_it_takes_over_a_lost_nodes_work` in `testing/sim/tests/zones.rs`.
