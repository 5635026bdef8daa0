# `updates?dry_run=true` really deleted

> Area: the gateway and keys. Status: fixed.

**How it showed.** A write with `dry_run=true` was applied, and `claims?owner=99` listed everyone's claims. Neither parameter existed.

**Cause.** A route reads its query through several structs, and each must ignore the fields of the others. So serde's
`deny_unknown_fields` could not be used, and nothing looked at the query as a whole.

**Fix.** One layer before all routes compares the names with the route's OpenAPI description, which every route needs in order to be routed.
A parameter that is read but not described gets 400 at its first use, so the two cannot drift apart in silence. `owner` now exists.

**Cost.** A program that sent a stray parameter must drop it, or begin its name with `_`. The gateway filters by owner, so that it can still check
the number of all claims against the summary. The cells thus do as much work as for all claims.

**A bug of that fix.** The clients of 0.1.0 send `k` for the result of any measure. So its `load --wait` into a matching, and `result()` in Python and Rust, got 400.
Running that release's commands and 191 of its Python tests against the new cluster showed this, and nothing else. A matching's summary now takes `k` and ignores it.
The test had pinned that 400. It now asks for one with `limit` on the summary, and with `k` on the pairs.

**Test.** `every_route_refuses_a_parameter_that_it_does_not_know_and_does_nothing` and `the_claims_of_one_owner_are_listed_without_the_others`.
