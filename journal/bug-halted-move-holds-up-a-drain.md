# A drain never ended while a graph on that node had a move that kept failing

**How it showed.** In the simulation, with a planted panic in an import or an export. `drain` and `replace` waited for ever. A graph whose ordinary job kept failing held up neither.

**Cause.** The cells of an old layout were never moved, as they are about to go. And a copy took over from another only once it had caught up, which in a new layout that cannot import none does.

**Fix.** Once the graph has halted, its old layout's cells and relays leave a drained node like any others. A new copy of either layout takes over when it has come as far as
any that is running. Checkpoints move as before, so nothing that is saved depends on this, and a mended program goes on with the move.

**Cost.** None.

**Test.** `so_can_those_of_one_whose_import_does` and `or_whose_export_does` in `crates/sim/tests/troubled`.
