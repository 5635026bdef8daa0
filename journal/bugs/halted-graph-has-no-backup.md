# No backup could be taken that included a graph whose job keeps failing

> Area: betweenness, and graphs that fail. Status: fixed. Summary: No backup can be taken that includes a graph whose job keeps failing

**How it showed.** By reading. No bug is known that makes a job keep failing; the simulation plants one.

**Cause.** A backup holds each graph's claims at its batch, and checks its edges against that batch's digest. Only the job that fails could give either.

**Fix.** From format 16 the backup makes such a graph as [a salvage](../salvage.md) does, by the same code: from its checkpoint and the log, with its claims judged again.
The graph has no job to show where the backup's batch ends. So the cluster state notes that entry, and the log is followed just that far.
To give it a job instead would have used up a place among the results for each backup, and in the end stopped all closes.

**Cost.** Two more calls, and a field in the cluster state. No result vouches for that graph's digest.

**A graph that halts in a move** has two layouts, and was still refused. The backup now begins with the old layout's checkpoint, or with its export if the old cells have stopped.
It follows that layout's log through its last job, and the new one's from there. `--batch` is still refused for such a graph.

**Test.** `a_graph_whose_job_keeps_failing_can_be_backed_up` in `crates/testing/sim/tests/graphs/troubled/mod.rs`, and there `a_graph_whose_move_keeps_failing_can_be_backed_up` and the two after it.
