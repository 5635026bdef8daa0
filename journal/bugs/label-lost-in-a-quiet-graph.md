# to-postgres did not write a lost label again

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** After `roundhouse_results` was emptied, the documented query gave no pairs until the graph changed.

**Cause.** Only the table of pairs was looked at.

**Fix.** The label is looked for every second too.

**Test.** `test_a_label_that_has_gone_is_written_again_while_the_graph_is_quiet`.

**Cost.** One query a second.
