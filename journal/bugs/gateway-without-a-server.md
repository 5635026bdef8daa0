# A gateway reset every connection for good, said nothing, and the cluster was healthy

> Area: the gateway and keys. Status: fixed.

**How it showed.** One system call failed as the gateway's server began, as it does while the machine's table of open files is full. The node ran on in its other roles.

**Cause.** The server was a task whose outcome nobody looked at.

**Fix.** The node ends with that error, as it does when it cannot open its port. So the status shows it, and whatever restarts nodes can mend it.

**Cost.** None.

**Test.** `a_gateway_that_cannot_begin_to_serve_ends_and_says_why` in `tools/roundhouse/tests/contract/running.rs`. It needs `strace`, and says so where that is missing.
