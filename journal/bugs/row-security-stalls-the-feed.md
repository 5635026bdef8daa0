# Row-level security stalled `from-postgres`, even with a policy that hides nothing

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** The feed of an undirected graph tried its first delete again for ever. Release 0.2.0 did that only at a copy or an audit.

**Cause.** Such a delete now asks the table for the reverse row. Rows are read with `row_security = off`, which makes any policy an error.

**Fix.** The table is read if a policy gives the user every row, by `USING (true)`, and none restricts that. The same transaction checks this, under a lock that keeps the policies as they are.
Otherwise the connector ends, and names the statement that grants `BYPASSRLS`. It goes on from its position after that. A first start checks before it makes a slot.
Going on under such a policy would delete an edge whose reverse row is hidden.

**Cost.** One more round trip for each reading, and three under a policy.

**Test.** `test_policies_that_hide_no_row_are_no_hindrance` and `test_a_policy_that_may_hide_a_row_stops_it_until_it_may_bypass_that`.
