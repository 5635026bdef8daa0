# A second forced recovery lost a graph that had been filled since the first

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A developer found it by reading, as what was left of [an earlier bug](uncommitted-entry-hides-a-checkpoint.md), and then in the ledger and the simulation.
The first recovery kept a log that ended in a creation which was never committed, and found no file of the graph that the lost history had given the same number.
The second kept that history's log. The graph was gone, although its checkpoint was whole.

**Cause.** Each generation has numbers of its own for new layouts. But a layout that the log's last entries had made kept its old one, unless it was importing from running cells.
So two graphs came to have checkpoints under one number, and a recovery can keep only one of them.

**Fix.** When a generation begins, every layout whose number nothing proves gets one of that generation. The proof is a checkpoint, or a result of a batch that closed later.
So files are only ever made under a number that was committed, and none has to be renamed. Besides a creation, that covers the move of an empty graph, and a second import of a stable export.

**Cost.** The workers drop any files under the old number at once, and not at the graph's next checkpoint. The recovery has by then adopted any that is sound and has more than its log.
A graph whose new cells were importing a stable export imports it again.

**Test.** `an_uncommitted_move_does_not_hide_a_graph_whose_number_has_a_checkpoint_in_this_log` and the three after it, in `log/cluster-state/tests/cluster_state/adoption.rs`. The first used to put two graphs under one number by hand,
and now takes the number from a first recovery. `a_graph_that_was_filled_between_two_recoveries_comes_back` in `sim/tests/adopted`.
