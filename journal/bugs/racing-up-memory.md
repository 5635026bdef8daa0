# Two `up --memory` at once both failed, and left the cluster stopped

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Both ended with "node 0 ended", and no node ran afterwards.

**Cause.** To lower the cap, `up` starts the nodes, stops them, writes the configuration and starts them again. It held no lock between those steps, so each
stopped the other's nodes. Any other `up` could also start nodes with the old cap just before the new one was written.

**Fix.** An `up` takes its turn from before it looks at the cap until its nodes have their processes. That is a lock of its own, so `down` does not wait for it.

**Cost.** An `up` waits while another lowers the cap.

**Test.** `several_ups_that_lower_the_memory_at_once_leave_the_cluster_running` in `roundhouse/tests/operate/main.rs`.
