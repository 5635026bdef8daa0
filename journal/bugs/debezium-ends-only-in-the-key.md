# From-kafka set a delete of Debezium's aside, and kept its edge, though the key had both ends

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading. The documents say that the ends may be in `before` or else in the key. A `before` that was there and lacked an end made the record a bad one,
so with `--rejects` the edge stayed.

**Cause.** The key was consulted only if there was no `before` at all.

**Fix.** It is consulted whenever `before` gives no edge.

**Cost.** None.

**Test.** A case of `a_change_of_debezium_says_which_edge_went_or_is_refused` in `crates/tools/connectors/src/inward/records/tests.rs`.
