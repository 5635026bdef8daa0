# A move with no fault cut downloads off, and gave 503 for batches that were still to be readable

> Area: moves, growth and room. Status: fixed.

**How it showed.** A client that was still downloading `pairs` when the old cells stopped got a broken stream. While a graph went by way of
the disks, every read of pairs or scores got 503. `docs/growing.md` admitted both, and the contract has no such exception.

**Cause.** A stream asked the cells of one layout to its end. And old cells that were stopped for their memory took their views with them,
although a view is on disk.

**Fix.** Once readers have moved on, a stream asks the new cells from the least key that it had not reached, and leaves out each entry that
its old cell had already sent. A stopped old cell's view is served until the new cells have imported it.

A matching's `edges` are read from the cells themselves. By way of the disks no node has those in memory, so that read waits for
the import as a long poll does, holding no memory for edges. It used to give up after six seconds.

[Downloads whose batch has expired](a-move-cuts-a-long-download-off.md) and [imports of over half a minute](edges-unavailable-in-a-long-move.md) were mended later.

**Cost.** A stream that spans a move fetches some entries twice. A stopped cell's view, which is charged a mebibyte while the cell runs,
stays uncharged beside the new cells until the move ends.

**Test.** `crates/sim/tests/moves/readers.rs`.
