# A forced recovery can miss a graph's checkpoint if the log ends in a move or a creation that was never committed

**How it showed.** By reading, and then in the ledger alone. It needs a survivor that was deposed as leader in the moment between appending that entry and committing it.

**Cause.** The lost history never had the entry. So it went on with the old layout, and dropped the checkpoint that the log's move would start from. Of the later ones, the
ledger can use neither one whose result it has missed, nor one of a first layout that it has already left. Or the lost history gave the entry's number to a new graph, which
cannot come back while the number is taken.

**Fix.** None yet, and none has been tried. The ledger would have to take back an entry that it has applied, and cannot always tell that it was never committed.
[The commoner cases](bug-uncommitted-move-adopts-another-graph.md) are mended.

**Cost.** None.

**Test.** `nor_one_whose_result_the_log_has_missed` and `nor_a_new_graph_that_was_given_its_number` in `ledger/tests/ledger/adoption.rs` are expected to fail.
