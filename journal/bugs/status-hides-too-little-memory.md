# The status did not say that nodes had too little memory

> Area: memory. Status: fixed.

**Found by** reading the code.

**How it showed.** Three nodes restarted with 32 MiB for 256. Their cells were "not caught up" for good, and only each node's own messages said why.

**Cause.** Such a node runs nothing, and asks the leader every second to take note of its memory. The leader refused, and kept no note of that.

**Fix.** It remembers who has asked in the last two seconds, and the status names them before the workers' other problems.

**Cost.** None.

**Test.** `the_status_names_the_nodes_that_have_restarted_with_too_little_memory` in the simulation.
