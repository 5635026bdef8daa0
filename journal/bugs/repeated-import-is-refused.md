# The repeat of an applied claim or import got 409 once its name had passed to a graph with other ids

> Area: requests and claims. Status: fixed.

**Found by** a tester of the gateway.

**How it showed.** A graph with text ids was replaced by one with numbers, and a producer repeated its last import.

**Cause.** The fingerprint is of the parsed claims, and the other kind of ids was tried only if the body did not parse.

**Fix.** Both kinds are tried after any refusal that a repeat could meet.

**Cost.** Up to two more calls to the leader for a refused claim.

**Test.** `a_repeated_import_gets_its_receipt_from_a_namesake_with_other_ids` in `sim/tests/graphs/dropped.rs`.
