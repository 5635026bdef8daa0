# A drain never ended while a graph on that node had a move that kept failing

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** In the simulation, with a planted panic in an import or an export. `drain` and `replace` waited for ever. A graph whose ordinary job kept failing held up neither.

**Cause.** The cells of an old layout were never moved, as they are about to go. And a copy took over from another only once it had caught up, which in a new layout that cannot import none does.

**Fix.** Once the graph has halted, its old layout's cells and relays leave a drained node like any others. A new copy of either layout takes over when it has come as far as
any that is running. Checkpoints move as before, so nothing that is saved depends on this, and a mended program goes on with the move.

**Cost.** None.

**Test.** `the_nodes_of_a_graph_whose_import_keeps_failing_can_be_drained` and `the_nodes_of_a_graph_whose_export_keeps_failing_can_be_drained` in `crates/sim/tests/troubled`.

In a full cluster a drain could still wait for ever, if another node of that graph had been down for a while. Its stand-in was never dropped, as neither copy catches up,
and held the only free room. While any node is drained, a halted graph's spare copies now go by the same rule: `a_stand_in_that_can_never_catch_up_keeps_no_room_from_a_drain`.

So it could if workers had been restarted twice since the graph halted. Such a node is given no cell until the job ends, which it never does. A drain now
overlooks that. The same test fails without it.
