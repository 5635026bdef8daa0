# Idle clients took the log's file descriptors, and writes stopped

> Area: the gateway and keys. Status: fixed.

**How it showed.** With `ulimit -n 1024`, 380 long polls and 400 stalled uploads to each gateway left no file for the log. Every node said
that its disk had failed, until the clients left.

**Cause.** Only the cap on idle connections followed the limit. The others added up to 2,880 files, or 11,520 on a gateway that is no
worker.

**Fix.** All the caps shrink together until they fit half of the limit, and idle connections get no more than leaves the node a quarter.

**Cost.** Under a low limit a gateway serves fewer clients at once: 68 long polls with 1,024 files, and 273 with 4,096.

**Test.** `clients_leave_a_node_the_files_that_it_needs` in `tools/roundhouse/tests/contract/floods.rs`.
