# After an outage, betweenness waited 15 s for a checkpoint that saved nothing

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by** `betweenness_has_a_result_although_no_worker_lives_for_a_whole_job`, which missed its limit.

**Cause.** A long job waits for the last one's checkpoint, for as long as a job takes. That time ran from the close to the result, and so included the minute for which all nodes were down.

**Fix.** The wait goes by the cells' working time. Two tests of the pace now report such a time, where they had left it at 0.

**Test.** `jobs_that_only_an_outage_has_made_long_wait_for_no_checkpoint` in the cluster state, and the story above, unchanged.
In that story's slowed cluster, a first checkpoint takes 13 to 664 simulated seconds to become stable. That was not looked into.
