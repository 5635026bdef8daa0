# Soon after a forced recovery, a restart waited for a node that had left

> Area: moves, growth and room. Status: fixed.

**How it showed.** The surviving log was from before node 3 replaced node 2. The recovery had begun, but the replacement was not yet made again,
when the nodes stopped. They then waited for node 2, until the recovery was forced once more.

**Cause.** Nodes that have left were excused only until the generation began, and the log names them for longer.

**Fix.** `force-recovery` lists the nodes that have left as lost. Those have had no part in the generation, so they count as empty disks once all
present log nodes have answered. A node that leaves later is still waited for, as a log that names it is an old copy.

**Cost.** None.

**Test.** `an_old_log_goes_on_with_the_new_node_after_a_restart_before_the_replacement_is_made_again` in the simulation.
`a_recovery_does_not_excuse_the_loss_of_a_later_replacement` guards the other side.
