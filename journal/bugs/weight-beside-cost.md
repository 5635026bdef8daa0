# A load's weight was taken for its cost

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A table with the columns `weight` and `cost` fed a graph with costs, and the matching minimised the kilos. The connectors and Python said nothing, and `load` only that it ignored `cost`.

**Cause.** Every reader looked for `weight` first, as it did before there were costs.

**Fix.** In a graph with costs, the commands and the connectors take `cost` first. Python copies its columns before it knows the graph, so it has the caller choose.

**Tests.** `a_graph_with_costs_takes_a_cost_before_a_weight`, `costs_are_read_as_written_…` and `test_the_weight_of_the_freight_is_not_taken_for_its_cost`.
