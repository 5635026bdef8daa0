# A write that was reported as refused was applied, and the client then got 409 for every write

> Area: requests and claims. Status: fixed.

**How it showed.** The first attempt of a write waited at a paused gateway. The second got 404, as the graph was being replaced, and the
client raised `Refused`. The graph was created, the gateway woke, and the write was applied. The client used its `seq` again.

**Cause.** A 404, or a 400 that depends on the graph's definition, was true only of that moment, while the earlier attempt could be served
at any later one.

**Fix.** Creating a graph voids all earlier tickets for writes to it. So no attempt that was sent before such a refusal can be applied after
it, and the refusal is final.

**Cost.** None beyond that of [tickets](late-write.md).

**Test.** `late::a_write_that_was_refused_is_not_applied_to_a_later_graph` among the contract's tests.
