# One node's old disk kept `up` from starting any node

> Area: the log, disks and recovery. Status: fixed. Summary: A node's own folder from before the upgrade from 0.2.0 kept all nodes down

**Found by** an outside test of [the check of folders without a list](folder-of-a-copy-overrules-the-original.md), which had brought it in. No release has it.

**How it showed.** After an upgrade from 0.2.0, one node got its earlier folder back. `up` then started none of the sound majority, and `salvage` was refused too.

**Cause.** Such a folder cannot be told from that of a copy of the cluster, and the doubt about one folder failed the whole command.

**Fix.** `up` warns, and starts the others. The node is also left out of `cluster.json`, whose command would start it unchecked. `salvage` warns, and takes nothing from that folder.
`up` still fails if two logs contradict each other, if the others lack a majority of the log or a gateway, or if that node was joining.

**Cost.** The node stays down until its folder is taken away or vouched for. Meanwhile `up` waits its 20 s for health, and ends with status 0.

**Test.** `one_that_last_ran_under_0_2_0_unlike_the_others_keeps_only_its_own_node_down` in `crates/tools/roundhouse/tests/operate/members.rs`. Its folder is a copy's, whose edge must not show.
