# A rolling upgrade on short disks stops results for good

> Area: the log, disks and recovery. Status: open. Summary: Handovers and rescues piled cells onto short disks for good; results can still stop until the last node is upgraded

**Found by.** An outside test of the operator's tools.

**How it showed.** Three nodes under 0.4.0 held 600,000 lone edges, and had 42 MiB free. In 4 of 13 rolling upgrades, and in 1 of our 6, the cells then failed for space without end.

**Cause.** A cell's temporary files took 14 MB, and its next checkpoint as much. The handovers gave one node all three cells, as only checkpoints were weighed, and its second checkpoint failed. Then three things kept it so:

- The rescues gave the failing cells to nodes that had one already, where they failed too.
- No copy goes before another has caught up, and none could without the messages of the others.
- Each node had fetched the two checkpoints that were made, so none had the space to make the third.

**What was tried first.** Commit f98c4e21 takes three rules out again. The sizes remain guesses, so each is one whose error passes.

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

**Fix.** No rule of placement binds a leader of 0.4.0, which makes most of an upgrade's handovers. So the way out must work from any state, and it has two parts.

- The second rule above, and the first for cells that have failed for space. A lost node's work no longer waits.
- [A pending checkpoint that does not fit is given up](checkpoint-that-never-fits.md).

We upgraded three nodes with 600,000 lone edges, whose checkpoints took 19 MiB a cell. Half of the runs had 42 MiB free, and half 57.

| program | runs that had results after the upgrade |
|---|--:|
| before | 0 of 8 |
| the placement's rules alone | 1 of 4 |
| both | 29 of 29 |

The last ten of those had the final rule for deletes. They went on to bulk deletes, larger disks and a crash of all nodes, and ended with the right digest. Giving up alone was not run.

**Cost.** Results stop for 15 to 60 s before the way out is found. A cell that fails on a short disk joins no others on a disk that lacks the space for its files and one checkpoint, so it may stay where it fails.

**What is left.** While a node runs 0.4.0, a checkpoint that does not fit stays pending, and results may stop. The operator must then upgrade the other nodes although the cluster is not healthy, or enlarge the disks.
No new node can mend that. An old one cannot read an entry that gives the checkpoint up. Without an entry, an old leader may make it stable on the word of a worker that has since removed its file, and then cuts the log.

**Tests.** `a_node_whose_cells_fail_for_space_loses_a_spare_one_although_no_other_copy_catches_up` in the cluster state. `a_checkpoint_that_fits_nowhere_is_given_up_during_an_upgrade_too` is expected to fail.
