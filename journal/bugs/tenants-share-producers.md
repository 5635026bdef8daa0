# A token for some graphs could use up another tenant's producer

> Area: the gateway and keys. Status: fixed in part.

**How it showed.** A tenant wrote to its own graph under another's producer name, and the other's next write got 409. Nothing was lost or applied twice.

**Cause.** A producer numbers its requests across all graphs, so names belonged to the cluster.

**Fix.** A limited token names a tenant, and its gateway adds that to the producer's name. The tenant is a word in the token's line, so it outlasts the token and its list of graphs.
Producers of one name lie in one bucket. Until format 18, a client that had changed tenants could therefore repeat and go on counting, which [lost writes](tenants-write-taken-for-a-repeat.md).

| option, weighed on paper | why not |
|---|---|
| Names by token | A repeat would be a new request once its token is replaced |
| Names by a token's graphs, with no word in the file | The upgrade would move every running producer to other names, while delayed copies of its requests may be under way |
| Refuse a name whose last request went to a graph that the token lacks | Whoever uses a name first would keep its owner out |

**What is left.** Tokens from before this version have no tenant until the operator adds one. Sharing the 110,000 names is another matter: 4,096 more are kept for graphs that have had few new ones.

**Tests.** `test_a_token_for_other_graphs_cannot_use_up_a_producers_number`, `test_a_tenants_tokens_share_its_producers_and_no_other_token_meets_them` and `a_graph_that_uses_up_the_names_leaves_some_for_another`.

**Tokens without a tenant.** Giving each its list of graphs as a tenant was weighed again, on paper. Gateways are upgraded one by one, so a request that is in doubt at one would be new at the next, and be applied twice.
That is worse than a refused write. `test_limited_tokens_without_a_tenant_do_not_share_their_producers` is expected to fail.

It was then built, in `faf5fa2c`. That test passed, but a repeat after a graph was added to the token's line got a second receipt, and was applied twice: `test_a_repeat_is_known_after_a_line_without_a_tenant_has_got_another_graph`.
A record of its own only for a token that meets a stranger's has the same fault, as that record needs a key too. Such a line has just its token and its graphs, and an operator may change either while a request is in doubt.
