# A graph whose job kept failing kept all others from spreading

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** With a planted panic, in the simulation. Workers were added while a large graph was stopped. No other graph spread to them.
And under manual batches, a graph whose import had panicked never published again, even with a mended program.

**Cause.** The stopped graph began a move, which could never end, and one graph moves at a time. The note that a graph has halted went only
with its next result, but an import has none, and manual batches give a halted graph no job that could have one.

**Fix.** A graph that has halted is offered no layout, and the ledger declines its move. The note goes when any job of it is reported.

A graph that stops in the middle of its move has [an entry of its own](a-failing-move-holds-up-others.md).

**Cost.** None.

**Test.** `a_graph_whose_job_panics_begins_no_move_and_so_holds_up_no_other` and `a_mended_program_goes_on_from_a_move_whose_import_panics` in
`sim/tests/troubled`.
