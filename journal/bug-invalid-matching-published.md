# Nothing stopped an invalid matching from being published

**How it showed.** When [a load got two pairs](bug-load-in-two-pairs.md), the result was published and went into checkpoints. Later results
had a `size` over their `upper_bound`.

**Cause.** The cells took the solvers' news on trust, and the subtraction of the weight from the bound wrapped in a release build.

**Fix.** In every build, a vertex's home checks each piece of news before it enters the view: no second pair for a load or an ordinary
carrier, no claim beyond a fleet's room, and no end of a pair that is not there. The pair's cell checks that it is an edge. At a job's end
every cell checks that its fleets are within their capacities, and that the weight is within the bound. A cell that finds a fault panics, so
it never commits that result, nor takes part in another job.

One gap is left. The news of a job's last pass is checked in the job's last step, in which another cell reports the summary. So that one
batch may still be published. Its list of pairs, and the vertices of the cell that panicked, cannot be read, but its summary and other
cells' vertices can. The gap cannot be closed for nothing: only a vertex's home knows whether news is valid, the news takes two exchanges to get there,
and the homes' verdicts take two more to reach one cell. Every job would have seven exchanges in place of five, results at 150 ms a round would be
another 0.3 s old, and the storm of 200,000 deletes would take 30 rounds again. That would break promises on every day, to guard one batch against
a bug that 20,000 seeds of the fuzzer do not find. `no_cell_reports_a_job_that_another_finds_invalid` shows the gap, and is expected to fail.

**Cost.** One more look at an edge for each new pair.

**Test.** `a_bug_that_would_make_the_matching_invalid_stops_the_job` and `a_bound_below_the_weight_stops_the_job` in
`matching/tests/planted.rs`.
