# Waiting reads with large heads took a gateway over its cap

> Area: the gateway and keys. Status: fixed.

**How it showed.** 2,100 reads with heads of 7 KiB asked for a graph that did not exist, while the leader was out of reach for half a
second. A gateway of 64 MiB reached 73.

**Cause.** A route keeps a request's head while it asks the leader about an unknown graph. That takes up to 27 KiB, and a turn was reckoned
at 3.

**Fix.** A turn now also takes the head's memory from a budget, before the request leaves the kernel. That comes back when the route drops
the head. Names and ids in a path, which routes keep for longer, are refused at once beyond 256 bytes.

**Cost.** While the leader is out of reach, reads of unknown graphs can hold up other reads sooner: about 130 of them do on a gateway that
is also a worker, where it took 512.

**Test.** `no_route_takes_a_node_over_its_cap_while_its_requests_wait_for_the_leader` in `tools/roundhouse/tests/contract/floods.rs`.
