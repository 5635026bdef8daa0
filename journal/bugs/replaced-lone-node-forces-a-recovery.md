# A lone node that restarted during its own `replace` became a second cluster

> Area: the log, disks and recovery. Status: fixed. Summary: A lone node that restarted during its own `replace` became a second cluster, and what it acknowledged was lost

**How it showed.** On real nodes, with `replace --config` on a cluster of one, and one restart of the old node on its sound disk. Both nodes were then healthy and acknowledged writes,
and those at the old one were lost with it. The first node of a cluster that had grown could shut itself out in the same way.

**Found by.** A tester of the operator's commands.

**Cause.** [A lone node](lone-node-on-an-old-copy.md) forces a recovery if its log is behind its note of what was committed. Its old file said that it was alone, but the note was ahead because another node had gone on.

**Fix.** It does so only if the log itself has no other voter, and the file's one node is this one.

**Cost.** None.

**Test.** `a_lone_node_that_was_replaced_forces_no_recovery_when_it_starts_with_its_old_file` in `tools/roundhouse/tests/operate/members.rs`.
