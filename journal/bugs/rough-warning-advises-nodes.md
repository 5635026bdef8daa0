# The warning of a rough betweenness advised more nodes, where they would not have helped

> Area: moves, growth and room. Status: fixed.

**How it showed.** A grid of 2 million edges gets the same work from four cells as from forty. Its warning, and the README, still said that more nodes
allow more samples. The contract promises that the warning says what would help.

**Cause.** [The budget of a job](betweenness-slow-to-catch-up.md) now follows the graph and not the cells, and the advice was left as it was.

**Fix.** For a graph that does not contract, the warning names the number of cells from which more add no work.

**Cost.** None.

**Test.** `cells_are_called_useful_for_just_as_long_as_they_add_work` (`effort.rs`) holds that number against the budget.
