# A forced recovery took a damaged checkpoint although an intact one was there

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On three real nodes, a graph's newest checkpoint was damaged on every copy. An older one was intact, but only on a node that was named as lost.
The graph took the damaged one, the intact one was then removed, and it never had a result again. It was as stuck if the damaged one was that which the log named.

**Cause.** The files of nodes that were named as lost [counted as damaged](recovery-keeps-what-was-given-up.md), and among those the newest won.
And a graph kept the log's own checkpoint as long as its files were there, whatever their checks had said.

**Fix.** A checkpoint is sound, given up or damaged, and is preferred in that order. The log's own gives way if it is damaged and a later one is not.

**Cost.** None.

**Test.** `an_intact_checkpoint_on_a_node_that_was_given_up_comes_before_a_later_damaged_one` and `an_intact_checkpoint_on_a_node_that_was_given_up_comes_before_the_logs_own_damaged_one` in `sim/tests/adopted`.
