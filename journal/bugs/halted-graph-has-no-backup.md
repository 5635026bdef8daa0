# No backup can be taken that includes a graph whose job keeps failing

**How it showed.** By reading. No bug is known that makes a job keep failing; the simulation plants one.

**Cause.** A backup holds each graph's claims at its batch, and checks its edges against that batch's digest. Only the job that fails could give either.

**Fix.** In part. The graph's last published batch can be backed up, under its true number, and the error now gives the flags for that and says what it lacks.
The command does not take it unasked: it would end with 0, and lack acknowledged updates. If it is a move that keeps failing, even that is refused.

To add those updates was thought through, and not built. The graph has no job of the backup's batch, so its log does not say where that batch ends, and its sources'
positions would match no cut. No cell could vouch for the edges. And they would have to be replayed after the claims are restored, which takes a new format of backup.
Meanwhile the cluster keeps them, with all their replicas, and a mended program publishes them. [A salvage](../salvage.md) of the stopped cluster has them all.

**Cost.** None.

**Test.** `a_graph_whose_job_keeps_failing_can_be_backed_up` in `crates/tools/backup/src/take.rs` is expected to fail.
`the_last_result_of_a_halted_graph_can_be_backed_up_if_that_is_asked_for` is beside it.
