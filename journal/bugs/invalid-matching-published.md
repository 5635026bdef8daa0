# Nothing stopped an invalid matching from being published

> Area: the matching. Status: fixed but for the last step.

**How it showed.** When [a load got two pairs](load-in-two-pairs.md), the result was published and went into checkpoints. Later results
had a `size` over their `upper_bound`.

**Cause.** The cells took the solvers' news on trust, and the subtraction of the weight from the bound wrapped in a release build.

**Fix.** In every build, a vertex's home checks each piece of news before it enters the view: no second pair for a load or an ordinary
carrier, no claim beyond a fleet's room, and no end of a pair that is not there. The pair's cell checks that it is an edge. At a job's end
every cell checks that its fleets are within their capacities, and that the weight is within the bound. A cell that finds a fault panics, so
it never commits that result, nor takes part in another job.

**One gap was left**, until [the auction closed it](../one-method.md). The news of a job's last pass is checked in the job's last step, in which another cell reports the summary. So that one
batch may still be published. Its list of pairs, and the vertices of the cell that panicked, cannot be read, but its summary and other
cells' vertices can. `no_cell_reports_a_job_that_another_finds_invalid` shows the gap with a planted bug. It was expected to fail then, and passes now. No real bug is known to reach it.

Only a vertex's home knows whether news is valid, and every cell is a home. So either the result waits for more exchanges, or one node hears from
all cells. Both were tried, and both were undone, as each breaks a promise on every day to guard one batch against an unknown bug.

| tried | what came of it |
|---|---|
| Each job ends with one silent exchange along each side of the grid. A cell that has panicked sends nothing. | It closes the gap: the test above passes. But a storm takes 12 rounds where the 2 s allow 10 (`deleting_thousands_of_matched_edges_costs_few_rounds`), and at 150 ms a round results no longer keep up with manual batches (`a_small_route_graph_keeps_up_…`). Four tests of exchanges fail too. |
| Every cell reports to the leader. Only the sending was built. | In `a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576` a log node's peers grow from 63 to 573, where the root of the number of nodes is promised. |

**Cost.** One more look at an edge for each new pair.

**Test.** `a_bug_that_would_make_the_matching_invalid_stops_the_job` and `a_bound_below_the_weight_stops_the_job` in
`measures/matching/tests/planted.rs`.
