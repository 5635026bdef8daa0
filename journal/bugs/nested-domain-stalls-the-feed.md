# from-postgres stood still at a delete if an end was a domain over a domain

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** In an undirected graph, each look for the reverse row failed, as the other end's value broke the inner domain's check.

**Cause.** Only one level of domain was taken off the type.

**Fix.** All are.

**Test.** `test_an_end_need_not_pass_the_checks_of_the_other_ends_domain`.

**Cost.** None.
