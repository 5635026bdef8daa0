# `replace` waited for a node that an older command had started

> Area: moves, growth and room. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Release 0.2.0's `replace --dir` failed on an upgraded cluster. The new command's repeat then made no progress either, until `down` and `up`.

**Cause.** The first had started the new node with its own program, which cannot join. The second took that node for started.

**Fix.** `add` and `replace` restart their new node if it runs another file than they do. It costs nothing.

**Test.** `a_repeated_replace_restarts_a_new_node_that_runs_another_program` in `roundhouse`.
