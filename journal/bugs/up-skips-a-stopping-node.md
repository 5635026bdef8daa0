# `kill PID; roundhouse up` left the node down

> Area: backups, the commands and Python. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** `up` ended with 0 and the worker then ended, or it waited minutes for a gateway.

**Cause.** A node that was handing over passed for running.

**Fix.** Such a node ignores further SIGTERMs, which other processes can see. `up` waits for its end, and starts it.

**Cost.** `up` may take 20 s longer.

**Test.** `up_starts_a_node_again_that_is_still_handing_over` in `crates/tools/roundhouse/tests/operate/members.rs`.
