# A cell stays on a node that cannot load it

> Area: the log, disks and recovery. Status: fixed. Summary: A cell stays on a node that cannot load it

**Found by.** An outside test of the workers' files.

**How it showed.** A cell with one replica was on a node that had no space for its checkpoint, or whose reads failed. The graph had no results for as long as anyone watched, while the status said that the node's work goes to others.
A rescue could also choose such a node, if it was meant to keep the checkpoint and did not.

**Cause.** A copy counted as behind only if another replica showed what could be done. Otherwise the leader knew only the failures that a worker named, and a fetch that is tried again for ever names none.
And any node with the task of keeping a checkpoint passed for one with the space for it.

**Fix.** A copy that is loading waits for nobody while a live node has its checkpoint. So it is now judged like any replica that gains nothing, whatever the cause, and loses its work after 35 to 50 s.
It is excused for as long as all that its node has to load takes at 4 MB a second. A keeper that lacks the checkpoint must have the space for it, and a failed read of a fetched file is blamed on the node's own disk.

**Cost.** None while cells load in that time. A lone cell that has loaded and then hangs in its computing is still not found, as nothing tells it from a long job.

**Test.** `a_lone_cell_leaves_a_node_that_never_loads_it_and_names_no_cause` in the simulation, and `a_lost_cell_does_not_go_to_a_keeper_that_lacks_its_checkpoint_and_the_space_for_it` in the cluster state.
