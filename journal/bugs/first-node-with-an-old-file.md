# The first node of a grown cluster started a second log, with an old file and an old disk

> Area: moves, growth and room. Status: fixed in part.

**How it showed.** In the simulation, a cluster grew from one node to three. The first node got back its disk from when it was alone, and was
cut off. Its file was the one that `add --config` had said to copy out for the second node. It acknowledged a write that the others never had.

**Cause.** That file called the second node [`unstarted`](first-node-waits-for-one-that-never-started.md), and so the first did without it.
`add` takes the mark out before it tells the log, but only from the file that it edits.

**Fix.** Only `add --dir` sets the mark. There all nodes read one file, which is synced without the mark before the log hears of the node, so no
interruption leaves a marked node with a vote.

**What no fix can reach.** The same happens with the file from before the first `add`. That file and that disk are what the node had as a cluster
of one, which must come up by itself, and it hears nothing from the others. No other file on its machine helps, as a snapshot puts back that too.

Growing could instead retire the first node's id and address, so that no client of the grown cluster knows the old one. That is not built. `add` would then restart that node and change the address
that every existing client has, and any client that kept it would still write to the second log. Those writes now stay in [the quarantine](../quarantine.md), from which a salvage gets them.

**Cost.** At first, with `--config`, a first node whose file listed a node that never started waited for it after a restart. Now a lone node makes the new one a learner as soon as it is asked,
and does without it if its log has that entry and its file does not call the addition finished. An old file or an old disk alone still waits. Both together now do harm if they are from any time before the second node's vote.

**Test.** `a_file_that_is_to_be_copied_calls_no_node_unstarted` in `roundhouse`. In the simulation, `a_first_node_that_is_cut_off_on_its_old_disk_starts_no_second_log`, `a_first_node_starts_no_second_log_if_only_…`
and `a_node_that_never_started_does_not_hold_up_a_lone_one_whose_file_is_copied_around`. `a_first_node_with_its_file_from_before_the_cluster_grew_starts_no_second_log` shows what is left, and is expected to fail.
