# The repeat of an applied write got 400 once the name had another definition

> Area: requests and claims. Status: fixed.

**How it showed.** A weighted insert was saved, and its graph replaced by one without weights. The repeat got 400, which says that `seq` is
unused, so the producer's next request got 409.

**Cause.** The gateway judged the body by the present graph, without asking the log.

**Fix.** Before it refuses a producer's body, the gateway asks the log whether that is a repeat. So it does for an import of more claims
than the present layout can judge.

**Cost.** A bad body from a producer takes one more call to the log's leader.

**Test.** `requests::a_repeat_gets_its_receipt_whatever_has_the_name_by_then` among the simulation's tests of graphs.
