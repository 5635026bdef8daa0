# No backup can be taken that includes a graph whose job keeps failing

**How it showed.** By reading. No bug is known that makes a job keep failing; the simulation plants one.

**Cause.** A backup holds each graph's claims at its batch, and checks its edges against that batch's digest. Only the job that fails could give either.

**Fix.** None was tried. A backup of the edges alone would silently lack claims that may have been granted. The command fails at once and names the graph, the
other graphs can be backed up by name, and the cluster keeps the graph's saved updates.

**Cost.** None.

**Test.** `a_graph_whose_job_keeps_failing_can_be_backed_up` in `crates/backup/src/take.rs` is expected to fail.
