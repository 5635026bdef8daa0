# 1,500 reads of a graph's sources took an empty leader over its cap

> Area: the gateway and keys. Status: fixed.

**How it showed.** From 17 MiB to 70, of 64. As many `PUT`s did the same, and drops and closes cost half as much.

**Cause.** The leader served 1,024 calls of each kind at once. Each call's task had room for openraft's future, of up to 50 KiB, even while
it only waited, or was turned away.

**Fix.** Only the one caller who runs a proof of leadership has its future, and only 32 proposals at a time have theirs. The size of every
call's task is checked, and sources and the catalogue are served 64 at a time.

**Cost.** A burst of such calls is turned away sooner, and its gateways ask again. Writes are bundled, so they never need 32 proposals.

**Test.** `no_route_takes_a_node_over_its_cap_while_its_requests_wait_for_the_leader` in `tools/roundhouse/tests/contract/floods.rs`.
