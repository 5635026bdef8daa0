# The graphs that a cluster begins with share an id

**Found by** a tester of the tools' fixes. Release 0.2.0 has it too.

**How it showed.** Both graphs were dropped, and `compat` was brought back as `routes`. A late copy of the drop of `routes`, with `graph_id=0`, then dropped it.

**Cause.** Both have the id 0, so only their names tell them apart.

**Still open.** No fix has been tried. An undrop under another name could give such a graph a new id, as it does [after a plain drop by id](late-drop-undoes-an-undrop.md).

**Test.** `test_a_late_drop_of_one_first_graph_spares_the_other` is expected to fail.
