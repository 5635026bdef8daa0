# After a `replace`, the new gateway had no address

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of the members.

**How it showed.** A replaced node that still ran answered `/readyz` with 200. The other gateways listed its successor in `/v1/nodes` with `http: null` until they restarted.

**Cause.** Both went by the configuration that the process had read at its start.

**Fix.** A gateway asks any other that its file lacks for that one's address.

`/readyz` was also made 503 on a replaced node, and that was undone. An outside recorder showed that it broke the promise that `/readyz` stays 200 (H13).
Such a node still answers rightly, so its 200 was no bug.

**Cost.** One new call, from format 16. `/v1/nodes` waits up to half a second for such a gateway if it is down, and then has `null` for it.

**Test.** `a_replaced_node_that_runs_on_stays_ready_and_the_others_list_its_successors_address` in `sim`.
