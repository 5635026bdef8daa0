# An exact graph filled its quota with a tenth of the edges

> Area: the matching. Status: fixed.

**How it showed.** With `max_bytes` of 8 MiB, a graph got 507 for good at 7,000 lone edges. Release 0.3.0 took 67,500.

**Cause.** A refusal by the quota could only take a split back. And a graph returned to the exact method even if that took all of its quota.

**Fix.** Such a refusal moves the graph to the auction on one cell. It returns only if it then needs at most 40% of its quota.

**Test.** `a_quota_holds_as_many_edges_as_without_the_exact_method` and `a_graph_returns_to_the_exact_method_only_if_that_leaves_most_of_its_quota`.
