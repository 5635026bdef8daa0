# A writer could renumber all batches, and three routes ignored void tickets

> Area: the gateway and keys. Status: fixed.

**How it showed.** An outside test of the gateway skipped 10¹⁵ batches with `write.token`, and removed a new graph's source by a late request with a void ticket. A close and a skip took such tickets too. By reading, a 429 named other tenants' graphs.

**Cause.** A skip was left to writers so that they could restore, which no document says. Each route had to remember to read its ticket.

**Fix.** A skip takes an admin's token. Forgetting a source puts its ticket to the log. A close and a skip act on all graphs, so they take only the newest ticket, which the gateway learns from the leader first.
One function has every route's right and reach, and a test walks all described routes with void tickets. A limited token is not told which graph holds the log up.

**Cost.** A restore with a writer's token now fails. A close with a ticket takes one more round trip. The ticket of a close or a skip is checked when it arrives and not in the log, so one that the leader then holds for up to 8 s is not stopped by a renewal meanwhile.

**Tests.** `every_route_that_changes_anything_refuses_a_void_ticket` and `every_route_takes_just_the_tokens_that_it_should` in `tools/roundhouse/tests/secure.rs`, and `a_limited_token_is_not_told_which_graph_holds_the_log_up` in `node/gateway`.
