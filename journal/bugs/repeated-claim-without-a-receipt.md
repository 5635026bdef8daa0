# The repeat of a claim on a dropped graph was answered without `Roundhouse-Receipt`

> Area: requests and claims. Status: fixed.

**How it showed.** By reading, and then on one node. `docs/http.md` promises that header with every claim's answer.

**Cause.** That answer was put together in a place of its own.

**Fix.** One function makes both.

**Cost.** None.

**Test.** `a_producer_learns_that_its_claim_used_up_seq_though_the_graph_is_dropped` in `tools/roundhouse/tests/contract/claims.rs`.
