# A rolling upgrade on short disks stops results for good

> Area: the log, disks and recovery. Status: open. Summary: Handovers and rescues pile cells onto disks that have space for one each

**Found by.** An outside test of the operator's tools.

**How it showed.** Three nodes under 0.4.0 held 600,000 lone edges, and had 42 MiB free. In 4 of 13 rolling upgrades, and in 1 of our 6, the cells then failed for space without end.

**Cause.** A cell's temporary files took 14 MB, and its next checkpoint as much. The handovers gave one node all three cells, as only checkpoints were weighed, and its second checkpoint failed. Then three things kept it so:

- The rescues gave the failing cells to nodes that had one already, where they failed too.
- No copy goes before another has caught up, and none could without the messages of the others.
- Each node had fetched the two checkpoints that were made, so none had the space to make the third.

**What was tried.** Commit bb02c392 has three rules. The sizes remain guesses, so each is one whose error passes.

- A cell does not join others on a disk that lacks the space for its files and the next checkpoints, unless that evens out the load. That holds only while its own node is there, or has been silent for under 15 s.
- A node whose cells fail for space loses a spare copy at once, if a node that is no more laden has the cell and its checkpoint. Any copy can be made again from those.
- On a short disk a node fetches no pending checkpoint before it holds those of its own cells. Cells that stand still for five seconds make way for one once, now also between jobs.

They passed their tests in the cluster state, and 3 of 4 real upgrades still failed. The machine was far busier than before, so that says nothing of better or worse.

| run | what happened |
|---|---|
| 1 | The leader was still 0.4.0, and piled the cells up. Results went on, but a checkpoint never got its third copies. |
| 2 | The same leader did the same, before the graph had any stable checkpoint. No result came in two minutes. |
| 3 | A checkpoint came while an old leader's handover had left two cells on one node. The rules parted them, and they failed again on their new nodes. No result came in 13 s. |

So they were taken out again: they cost a wait of 15 s for a lost node on short disks, and had shown no gain.

**What a fix needs.** No rule of placement binds a leader of 0.4.0, which makes most of an upgrade's handovers. So the way out must work from any state. It needs the second rule above, and [a pending checkpoint that can be given up](checkpoint-that-never-fits.md).
Format 17 cannot have the latter, so the operator would have to finish the upgrade of a cluster that is not healthy.

**Test.** `a_node_whose_cells_fail_for_space_loses_a_spare_one_although_no_other_copy_catches_up` in the cluster state is expected to fail.
