# A read with `min_batch` got its 503 long before its `wait_ms`

> Area: the gateway and keys. Status: fixed.

**How it showed.** All nodes were killed, one was started, and the others ten seconds later. A read with `wait_ms=20000` got 503 after 3.5 s, and was advised
to use `min_batch`. A tester found it, on real processes.

**Cause.** The graph was looked up before the wait began. For a name that it does not know, a gateway asks the leader, and gave up after four seconds of silence.
So it was on every route that takes `min_batch`, and for a name that the gateway knew with another measure. Reading found the same in `changes` and `claims/changes`,
when it had not heard of the batch `from`.

**Fix.** `wait_ms` becomes one deadline for the graph, `from` and the batch. Such a read looks its graph up in its route, where it no longer holds its head's memory, and
the longer wait counts under the cap on waiting reads. Plain reads, `batch=N` and a subscription that resumes have no `wait_ms` to wait for, and are as they were.

**Cost.** A read with `min_batch` that names no graph and also has a wrong parameter may get the 400, and not the 404.

**Test.** In the gateway's `scripted.rs`: `a_long_poll_waits_for_the_leader_if_its_graph_is_not_known_yet` and the three after it.
