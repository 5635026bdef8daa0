# `up` did not return on a cluster that had been given keys

> Area: the gateway and keys. Status: fixed.

**How it showed.** After `keys` was added to a stopped cluster's configuration, `up` waited five minutes, and then killed the nodes, which
were well.

**Cause.** It asked the gateways how they were in plain HTTP, and with no token.

**Fix.** It uses the folder's `ca.pem` and `read.token`. If a gateway's certificate does not fit, it says so at once, and leaves the nodes
running.

**Cost.** None.

**Test.** `up_starts_a_cluster_that_has_been_given_keys` in `tools/roundhouse/tests/contract/running.rs`.
