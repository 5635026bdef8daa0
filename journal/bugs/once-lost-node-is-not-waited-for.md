# Long after a forced recovery, two emptied disks began a new cluster without the third

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On three real nodes, a recovery had named node 2 as lost. It returned, and the cluster was healthy and saved more. Later nodes 0 and 1 were emptied,
and started before 2, with no new recovery. They founded a new log and acknowledged writes, and node 2 then set the only good log aside as foreign.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** The configuration goes on naming the lost nodes. Only a log can say that the recovery is over, so to empty ones it was just beginning, and node 2 was excused.

**Fix.** Nobody is excused unless some node that answers has a log. The command has always demanded that one be kept.

**Cost.** A forced recovery that has no log at all, and so begins an empty cluster, needs every log node to run, as a first start does.

**Test.** `two_emptied_nodes_wait_for_one_that_was_once_named_as_lost` in `sim/tests/survivors`.
