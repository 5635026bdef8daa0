# After two restarts, betweenness had three long jobs to run before the cluster was healthy

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** `roundhouse-check run chaos --nodes 16 --seconds 40 --worlds 800000 --seed 1643 -- --checkpoint-every 1MiB` on three cores of a busy machine
missed P8's 90 s at its last fault, on `95db7b2d` and on `1839575c` alike. Jobs took 30 to 60 s.

**Cause.** All nodes were killed just after a result, before its checkpoint was stable, so that job was done again. The next job waits for that checkpoint, but only
for 15 s from the result. So it was closed in the middle of the replay, and got no checkpoint, as one was pending. After the next kill the cells had to do it again,
then the job that had been running, and then one for the updates that had come meanwhile.

**Fix.** The 15 s count from the end of the replay, before which the next job could not have begun anyway. So that job has a checkpoint, and a fault leaves two jobs to run.
The wait still ends 135 s after the result, and a node that keeps restarting does not prolong it, as only a waiting job gets its cell moved.

**Cost.** After such a replay, or a change of leader, the next job may wait up to 15 s for the checkpoint. It took about 2 s here.
Two jobs in a row are still needed, so the run can still miss its 90 s on a machine so busy that each takes over 45 s. It did in the dev profile at a load of 160 to 190, with jobs of 65 s.
No placement can mend that, as all nodes are killed: [two replicas](failing-workers-outrun-a-job.md) lose the job together.

**Test.** `it_waits_on_while_the_last_job_is_done_again` and the one after it in `log/cluster-state/tests/cluster_state/pace.rs`.
The run itself was made twice since, both in the dev profile on three cores of a busy machine. The first failed, as said above. The second passed, and its slowest healing took 60 s.
It also passed on `6a427799`, in a release build on three cores of its own.
Seeds 8143, 8138 and 7133 [of the checker](../outside-checker.md) passed once each, the first with a healing of 86 s. On `95db7b2d`, a grid of 700,000 edges on sixteen nodes and three cores was healthy 38 s after a restart.
