# With no fault, all copies of a graph replayed for half a minute, and no message said why

> Area: moves, growth and room. Status: fixed.

**How it showed.** Under manual batches, twelve copies stopped at batch 98 and started again from 56. Their nodes wrote only "stopping" and "starting".

**Cause.** Under manual batches two things take a replay, because the cells have gone on into the open batch: a checkpoint that is ordered late to
free room, and a move. Whoever asked for the restart did not pass the reason on. Which of the two it was that time cannot be told any more.

**Fix.** A restart cannot be asked for without a reason, and every "stopping" has its `why`. The replay itself is meant to be.

**Cost.** None.

**Test.** `copies_that_replay_with_no_fault_say_why` in the simulation.
