# The workers of an interrupted `add` ran, were in `cluster.json`, and never joined

> Area: moves, growth and room. Status: fixed.

**How it showed.** `add` was killed, or gave up and said that it was safe to ask again. The next `add` succeeded, and the cluster was healthy. But the first
one's workers were no members, and gave no room, until the next `up`.

**Cause.** `add` saw through the log nodes that an earlier one had listed, and not the workers.

**Fix.** With `--dir`, it starts those too, and has them join.

**Cost.** None.

**Test.** `the_workers_of_an_interrupted_add_join_with_those_of_the_next` in `tools/roundhouse/tests/operate/members.rs`.
