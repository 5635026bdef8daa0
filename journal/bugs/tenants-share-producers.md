# A token for some graphs can use up another tenant's producer (open)

- **Found by** a reader of the manual.
- **How it shows:** A tenant writes to its own graph under another's producer name. The other's next write gets 409. Nothing is lost or applied twice.
- **Cause:** The contract has a producer number its requests across all graphs, so names belong to the cluster.
- **What was weighed:** Names by token would make a repeat a new request once its token is replaced, and names by a token's graphs once those change, or at the upgrade. Either applies a write twice, which is worse than refusing one. A fix needs tenants that have a lasting identity.
- **What is mended:** A tenant could also use up all 110,000 names. Now 4,096 more are kept for graphs that have had few new ones, and each may take a third of what is left. Shares of the 110,000 would have refused a graph sooner than the contract says. See `a_graph_that_uses_up_the_names_leaves_some_for_another`.
- **Test:** `test_a_token_for_other_graphs_cannot_use_up_a_producers_number` is expected to fail.
