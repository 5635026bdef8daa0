# An adopted checkpoint could take its nodes over their memory cap

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A full graph was dropped, and another grew into its room. A recovery was forced from a log that still had the first. Both then ran on the same nodes.

**Cause.** An adoption kept the nodes and the need that the old log had for the graph. A checkpoint's file does not say what it needs.

**Fix.** Before the generation begins no cell runs, so a worker has the memory to load any one file. The leader has each adopted file loaded and weighed by itself, and commits
the need. Cells that overfill a node are taken from it, and placement finds them a node as it does for a lost node's cells. Until then the graph counts as halted, so the
others publish and can be shrunk, and the status says that it waits for room. A checkpoint that no node can load gets no node until one can.

| other option | why not |
|---|---|
| write the need into the file | the files of the last release lack it |
| bound the need by the file's size | working memory is not in the file, and a safe margin would keep a nearly full cluster waiting for nothing |
| have the whole recovery wait | no graph could be dropped and no node added meanwhile |

**Cost.** Each adopted file is read once more. Two estimates remain. A file that turns up after the generation has begun is weighed in a node's free room, which is not reserved
for that moment. And updates that are replayed on another grid than they were saved for keep the reservations of the old one.

**Left.** Both are real in the log's accounts, as `the_room_in_which_a_late_checkpoint_is_measured_is_kept_for_it` and `inserts_for_two_cells_keep_their_room_if_they_are_replayed_on_one` show,
which are expected to fail. No process was seen to pass its cap. Keeping the first room would stop all inserts on a node for as long as a file is missing, which may be for good.
The only safe figure for the second is the sum over all old cells in each new one, with which a graph that fits would wait for room.

A need in the file would mend only the first, and only for new files. A [manifest](../timelines.md#manifests) would name the grid to replay on.

**Test.** `an_adopted_checkpoint_waits_for_room_…` in `testing/sim/tests/forced/adopted.rs`, and the two `an_adopted_checkpoint_…` in `log/cluster-state/tests/cluster_state/adoption.rs`.
