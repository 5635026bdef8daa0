# A graph whose move kept failing kept all others from moving, and from being backed up

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** With a planted panic in an import, in the simulation: no other graph spread. The same came of a panic in an export, and of
an import that was always refused. By reading, a backup of any graph waited for that move too.

**Cause.** One graph moves at a time, and a move cannot be undone. And a graph counted as halted only if a job of the failing cell's own layout
waited, which is not so in an export.

**Fix.** A move counts only while its graph has not halted. A graph halts also if an old cell that its import waits for keeps failing, if a new
one does before its first checkpoint, or if its import has been refused three times. The accounts of room already took any number of moves.
A backup waits only for the moves of its own graphs. One that includes a halted graph has no result to take that graph's claims and digest
from, and now says so at once.

**Cost.** A field in the status between nodes. The halted graph keeps the room of both layouts. Once it is mended, two graphs may move at a time.

**Test.** `other_graphs_spread_while_the_import_of_one_keeps_failing` and `other_graphs_spread_while_the_export_of_one_keeps_failing` in `sim/tests/troubled`,
`an_import_that_is_always_refused_keeps_no_other_graph_from_moving` in `sim/tests/moves/exports.rs`, and the unit test in `tools/backup/src/take.rs`.
