# One node with `--replicas 2` kept one replica after it had grown

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** On four nodes `compat` still ran on one, with no warning.

**Cause.** Only a move renews the number of replicas, and too few were no reason for one.

**Fix.** They are, if the configuration names the number.

**Cost.** One move.

**Test.** `a_lone_node_that_has_grown_has_the_replicas_that_it_was_started_with` in `crates/testing/sim/tests/members.rs`.
