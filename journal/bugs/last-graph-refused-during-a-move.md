# The 256th graph got 507 while another was moving

> Area: moves, growth and room. Status: fixed.

**How it showed.** By reading the code.

**Cause.** The limit counted layouts, and a graph that is moving has two.

**Fix.** It counts graphs.

**Cost.** None.

**Test.** `a_graph_that_is_moving_counts_once_against_the_most_graphs` in the ledger.
