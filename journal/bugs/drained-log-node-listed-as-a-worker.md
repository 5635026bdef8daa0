# `cluster.json` still called a drained log node a worker

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** Its roles there differed from those in `/v1/nodes`.

**Cause.** They came from the configuration, which has the roles that a node began with.

**Fix.** `drain` removes the role, and `up` keeps that.

**Cost.** None.

**Test.** `a_drained_log_node_is_no_longer_listed_as_a_worker` in `crates/tools/roundhouse/tests/operate/members.rs`.
