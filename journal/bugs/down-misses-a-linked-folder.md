# `down` stopped nothing once the folder had been moved and linked back

> Area: backups, the commands and Python. Status: fixed. Summary: it said "stopped 0 nodes" and ended with 0.

**How it showed.** An outside test of the operator's commands found it, after `mv c c2; ln -s c2 c` under a running cluster.

**Cause.** `down` resolved the link, and compared that with the nodes' command lines, which have the old path. [The rule for a moved folder](down-after-a-move.md) spared them, as a cluster seemed to be still there.

**Fix.** A node is also known by where the path in its command line now leads.

**Cost.** None.

**Test.** `down_finds_the_nodes_of_a_folder_that_has_been_moved_and_linked_back`.
