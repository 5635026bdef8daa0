# After an interrupted `replace`, `up` waited five minutes and then killed a healthy cluster

> Area: moves, growth and room. Status: fixed.

**How it showed.** `replace` was interrupted, and left or given again. After `down`, `up` failed with "the nodes run, but take no updates".

**Cause.** The new node is listed in the file before the log agrees, and the old one is taken out after. Nothing recorded that this
was under way, so a repeat listed yet another node, and `up` waited for gateways that the log did not count.

**Fix.** The file marks a new node `pending` until its command ends. A repeated `replace` takes that node up. `up` waits for either the
old node or the new, and then finishes the change. A node that the log refuses, that `drain` names, or whose place a later `replace` fills, is withdrawn.

**Cost.** The configuration has one more field, and operators one more call. `up` waits 20 s for a pending node that cannot join.

**Test.** `an_interrupted_replace_is_finished_by_up_or_by_asking_again`, `an_interrupted_add_to_a_lone_node_is_finished_by_up` and
`a_log_node_that_cannot_start_is_withdrawn_by_drain_or_by_a_later_replace`, on real processes.
