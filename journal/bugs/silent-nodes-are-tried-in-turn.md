# Clients and relays kept waiting for silent nodes

**How it showed.** With a zone cut off, a client saw no result for 4.5 s, and for 3 s again and again after that. Results also came 0.25 s late every 3 s.

**Cause.** Clients tried silent gateways one after another. They and the relays used real calls to find out whether a silent node was back.

**Fix.** Both probe in the background. [The journal](../silent-gateways.md) has the options and the figures.

**Tests.** `eight_silent_gateways_cost_one_hedge_and_get_no_call_after_that`, `test_silent_gateways_that_come_in_a_row_cost_one_timeout` and `relays_do_not_keep_trying_a_silent_log_node`.
