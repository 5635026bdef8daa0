# `replace` of a node that had just come by `replace` was refused: "does not hold the log"

> Area: moves, growth and room. Status: fixed.

**How it showed.** In the simulation, when one replacement followed another at once.

**Cause.** The leader looked for the node among the voters of its status, which is worked out ten times a second.

**Fix.** It looks in its log.

**Cost.** None.

**Test.** `a_log_node_can_be_replaced_as_soon_as_it_has_replaced_another` in the simulation.
