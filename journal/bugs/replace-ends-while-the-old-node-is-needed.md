# `replace` succeeded while the old node was still needed

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** The old node had the only checkpoint of 1.4 million edges, which went with its folder. In another run it was one of the last three
workers.

**Cause.** A worker that was not being drained counted as done. The old node is one if its drain was refused or called off.

**Fix.** `replace` begins the drain again, or passes its refusal on. One function says that a node has left, and only of one that is no worker and has
no borrowed vote. A drain counts only one of the two nodes of a replacement among the workers that stay.

**Cost.** None.

**Test.** `a_replacement_is_not_done_while_the_old_node_is_a_worker` and `a_drain_does_not_count_on_both_nodes_of_a_replacement` in
`crates/testing/sim/tests/members.rs`.
