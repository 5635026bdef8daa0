# One node's old disk kept `up` from starting any node

> Area: the log, disks and recovery. Status: fixed. Summary: A node's own folder from before the upgrade from 0.2.0 kept all nodes down

**Found by** an outside test of [the check of folders without a list](folder-of-a-copy-overrules-the-original.md), which had brought it in. No release has it.

**How it showed.** After an upgrade from 0.2.0, one node got its earlier folder back. `up` then started none of the sound majority, and `salvage` was refused too.

**Cause.** Such a folder cannot be told from that of a copy of the cluster, and the doubt about one folder failed the whole command.

**What failed.** Starting all nodes but that one. After a stop of all nodes the log waits for each of its own, so `up` ended after 16 s with "it cannot recover without a leader or nodes [1]".

**Fix.** `up` moves the folder to `old-folders`, and starts its node with an empty one, as after the loss of one disk. It does so only if no other folder is in doubt, and all other voters have whole logs of one history that go further than its own.
Otherwise it might hold the only data, and `up` refuses as before. `salvage` warns, and takes nothing from that folder.

**Cost.** The old folder takes space until it is removed. `up` still refuses one that is a link or a mount point, or while other log nodes run. Its message says what to do.

**Test.** `a_nodes_own_old_folder_of_0_2_0_is_set_aside_…` in `crates/tools/roundhouse/tests/operate/members.rs`. A copy's folder that has gone further is still refused, in `so_is_one_that_last_ran_under_0_2_0_…`.

**A regression of the fix.** An outside test forced a recovery that kept only the old folder. `up` set that aside, as the logs that were being given up were longer, and the cluster started empty.
It now refuses if any voter is named as lost. The same test has that case.
