# During an upgrade, `restore --again` blamed another client for its own writes

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** With two of three nodes upgraded, an interrupted restore was refused: "another client has written to it". Nobody had.

**Cause.** Only format 16 records whether a graph's last updates came from a restore. The command took the missing mark for a foreign write.

**Fix.** In part: it now names the true cause, and says to drop that graph and run it again. That loses nothing, as the backup has it all.

**What is left.** It still cannot go on from such a graph. A log node of 0.2.0 keeps no mark, and the graph's contents cannot stand in for one: an edge that
another client has deleted looks like one that was not sent yet. Sending it all again, as 0.2.0 does, would undo that acknowledged delete.

No cluster has run format 15 since 0.4.0, so that message and its tests are deleted.

**Test.** `a_graph_shows_that_only_a_restore_has_written_to_it` in `cluster-state`.
