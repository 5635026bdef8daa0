# A worker that was paused during a `replace` stayed silent for good

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On nine nodes, one worker was paused while two log nodes were replaced, and one of the new ones led. After the pause it never
came back, and its room was lost until it was restarted. The same happened to any worker that was away while all three were replaced.

**Cause.** A node learns the log's nodes and their addresses from the board, which it asks the leader for. This one could not find the leader.
The simulation has no addresses, so it could show only the second case, and no story did.

**Fix.** Once the log has a node that it was not founded with, the leader sends the board to the members that are silent, five every two seconds.

**Cost.** Those messages, for as long as a member is silent.

**Test.** `a_worker_that_was_away_while_log_nodes_were_replaced_finds_the_new_ones` in the simulation.
