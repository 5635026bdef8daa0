# A rolling upgrade on short disks stops results for good

> Area: the log, disks and recovery. Status: fixed. Summary: Handovers and rescues piled cells onto disks that had space for one each

**Found by.** An outside test of the operator's tools.

**How it showed.** Three nodes under 0.4.0 held 600,000 lone edges, and had 42 MiB free. In 4 of 13 rolling upgrades, and in 1 of our 6, the cells then failed for space without end.

**Cause.** A cell's temporary files took 14 MB, and its next checkpoint as much. The handovers gave one node all three cells, as only checkpoints were weighed, and its second checkpoint failed. Then three things kept it so:

- The rescues gave the failing cells to nodes that had one already, where they failed too.
- No copy goes before another has caught up, and none could without the messages of the others.
- Each node had fetched the two checkpoints that were made, so none had the space to make the third.

**Fix.** The sizes remain guesses, so each rule is one whose error passes.

- A cell does not join others on a disk that lacks the space for its files and the next checkpoints, unless that evens out the load. That holds only while its own node is there, or has been silent for under 15 s.
- A node whose cells fail for space loses a spare copy at once, if a node that is no more laden has the cell and its checkpoint. Any copy can be made again from those.
- On a short disk a node fetches no pending checkpoint before it holds those of its own cells. Cells that stand still for five seconds make way for one once, now also between jobs.

UP_RESULT

**Cost.** On such disks a planned stop pauses results until the node is back, and a lost node's work waits 15 s. No format changes. A leader of 0.4.0 still hands over in the old way.

**Tests.** `a_silent_nodes_cell_goes_to_a_short_disk_only_once_that_node_is_unlikely_to_be_restarting` and `a_node_whose_cells_fail_for_space_loses_a_spare_one_although_no_other_copy_catches_up` in the cluster state. The workers' part has no test of its own.
