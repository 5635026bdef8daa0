# Betweenness has no result while its workers fail more often than a job takes (open)

> Area: betweenness, and graphs that fail. Status: open. Summary: Betweenness has no result while its workers fail more often than a job takes

**Found by.** The outside checker, with seed 1572 and `--worlds 800000`.

**How it showed.** A write waited 213 s for its result, under faults that kept coming. Nothing was lost, and no answer was wrong.

**Cause.** A checkpoint is made only between two jobs. A cell that is lost begins its job again.

**Fix.** None. A job is an `async` function whose state lies in its stack and in temporary files without names. Saving within it needs a format for each of its stages, and checkpoints that are not at the end of a batch.
That was not tried. Two replicas of each cell were, in the simulation. There was no result in six jobs' time, neither when both were restarted every half job, nor when one of three nodes was in turn.
They also take twice the memory and CPU, so they were taken out again. [A long job waits for the last one's checkpoint](../betweenness-disk.md#nodes-that-fail-more-often-than-jobs-end), so a cell has one job to repeat and not two.

**Cost.** None.

**Test.** `betweenness_has_a_result_although_no_worker_lives_for_a_whole_job`, in the simulation, is expected to fail.
For the same reason, healing takes two jobs. With 800,000 routes on busy cores that [can miss the checker's 90 s](three-jobs-after-a-restart.md), in a test that is ignored.
