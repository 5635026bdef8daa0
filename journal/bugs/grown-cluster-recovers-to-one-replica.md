# After a forced recovery from before it grew, a cluster kept one replica for good

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A cluster of one was given two more nodes, and later recovered from the first node's log of the time before. It took writes,
but the two others never voted again, and `up` never returned. `add` made only workers, and `replace` was refused.

**Cause.** The surviving log had never added them, and the configuration had them as log nodes already. Only lost replacements were made again.

**Fix.** After a forced recovery, a leader whose log is short of replicas adds the configuration's log nodes again, as soon as they run.
`replace` takes one that was named as lost although it has no vote.

**Cost.** None.

**Test.** `a_log_from_before_the_cluster_grew_gets_its_three_replicas_again` and `an_old_log_gets_its_three_replicas_by_the_replacement_of_an_added_node_that_is_gone` in `sim`.
