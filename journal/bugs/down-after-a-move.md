# `down` ended with 0, and the nodes went on running

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** It said "stopped 0 nodes" for a folder that had been moved while its cluster ran, and for one that had been removed and whose path had a link in it.

**Cause.** Nodes are known by the path in their command lines, which is the one that the folder had at `up`, without links.

**Fix.** `down` resolves as much of the path as is still there. It also stops the nodes of the path in `cluster.json`, unless a cluster is still there.

**Cost.** None.

**Test.** `down_finds_the_nodes_of_a_folder_that_has_been_moved_or_was_behind_a_link` in `roundhouse/tests/operate/main.rs`.
