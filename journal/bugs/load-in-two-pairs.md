# A load was in two pairs, and the cluster then never started again

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** With no fault, on three nodes. One request deleted 30,000 pairs and gave a new carrier 5,000 edges. Its result had 331
loads in two pairs each, and they stayed. Later `size` passed `upper_bound`, and nodes panicked at every start.

**Cause.** In a job's first pass a row decides by itself whether to share its loads between two relays, and a column whether to send all of
its edges. A column that sent everything sent it to the first relay, also for loads that the rest of the row sent to the second. Two solvers
then each gave such a load a pair.

**Fix.** Whoever chooses an edge no longer names its relay. `Samples::offer` is the only way into the sample, and it goes by the edge's load
alone.

**Cost.** None: one more look at a record that has just been read.

**Test.** `p4_holds_when_a_hub_brings_one_column_far_more_new_edges_than_the_others` in `measures/matching/tests/promises.rs` is the case. For its class,
`every_result_is_right_and_every_job_ends_whatever_each_line_decides` in `measures/matching/tests/planted.rs` has every row and column toss a coin
for each of its decisions, and compares every result with an exact solver's.
