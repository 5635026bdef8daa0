# With four voters, one emptied disk lets a node's old process back in

> Area: the log, disks and recovery. Status: open.

**How it showed.** An outside test of [incarnations](../incarnations.md) cut nodes 2 and 3 off, and started node 2 on a new machine. Nodes 0, 1 and the new 2 acknowledged a write, and lost power.
Node 1 came back on an empty disk, and with 3 and the old 2 gave the same receipt to another write. When node 0 came back the cluster stopped. Release 0.4.0 does the same.

**Cause.** Both sweeps do without one voter. The new process is known only to 0 and 1, and node 1 then asks only the old process and 3, which both count as having lost nothing.

**Why it is open.** No rule can tell either sweep from a harmless one. In the first, the three that answer cannot know whether the old machine is dead or cut off.
In the second, nodes 1, 2 and 3 hold just what they would hold if node 2 had never moved. So one of the two would have to wait for the fourth voter whenever a disk is empty or may be old.
That ends "start either, even with an empty folder", which is the repair when two of four fail, or the restart of a voter while another is gone.
A lead: only a process at another address than its node last had could be made to wait. That misses a move behind one name, and still ends that repair when the machine is dead.

**The attempt** (3b61c100) had a node with an empty disk wait for all voters. The second history was gone, as the moved node never started. But three tests of promised behaviour then saved no write:
`an_edge_survives_on_the_one_voter_…`, `while_a_log_node_and_the_standby_are_lost_…` and `one_of_four_voters_is_enough_to_remember_the_new_process`. Those take two ordinary faults, and this bug takes five.
And a move with a copy of the folder would still get through, so every restart would have to wait. In effect the old process is a second old disk among four, where one is allowed.

**Test.** `an_emptied_disk_does_not_let_the_old_process_back_among_four_voters` in `log/consensus/tests/group/twice.rs` is expected to fail.
