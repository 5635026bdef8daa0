# 2,000 readers of the status took a gateway over its cap

> Area: the gateway and keys. Status: fixed.

**How it showed.** With 254 graphs, and the leader paused for 0.4 s, a gateway of 64 MiB reached 111 MiB, and 121 for `/metrics`.

**Cause.** All who wait share one call to the leader, but its answer was copied for each of them before any ran.

**Fix.** They share the status and the nodes' vitals too.

**Cost.** None.

**Test.** `no_route_takes_a_node_over_its_cap_while_its_requests_wait_for_the_leader` in `tools/roundhouse/tests/contract/floods.rs`.
