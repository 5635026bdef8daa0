# After `add`, a full cluster answered 429 for a minute, and blamed a fault that there was not

> Area: moves, growth and room. Status: fixed.

**How it showed.** Three nodes of 32 MiB grew to six, and were filled. For 56 s inserts got "a node is short of room while it stands in for another", and only then 507.

**Cause.** [Any cell from another node excused a node for a minute](false-507-that-passes-by-itself.md), as it might go home. The ledger could not tell a stand-in from a cell
that had moved to even out the load, and would stay.

**Fix.** The leader notes a move that is for balance while no worker is missing. That excuses a node only for 5 s, or for up to the minute while cells are still on their way, and the refusal says that a graph is moving.

**Cost.** The log has one more kind of move, and the saved ledger one more field.

**Test.** `a_cell_that_has_moved_for_the_sake_of_balance_soon_excuses_no_refusal` in the ledger.
