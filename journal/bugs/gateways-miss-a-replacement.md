# After a `replace`, the old gateway stayed ready and the new one had no address

**Found by.** A tester of the members.

**How it showed.** A replaced node that still ran answered `/readyz` with 200. The other gateways listed its successor in `/v1/nodes` with `http: null` until they restarted.

**Cause.** Both went by the configuration that the process had read at its start.

**Fix.** `/readyz` is 503 once the placement no longer has the node as a gateway. A gateway asks any other that its file lacks for that one's address.

**Cost.** One new call, from format 16. `/v1/nodes` waits up to half a second for such a gateway if it is down, and then has `null` for it.

**Test.** `a_replaced_node_that_runs_on_is_not_ready_and_the_others_list_its_successors_address` in `sim`.
