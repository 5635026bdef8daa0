# A move cuts off a long download of a graph with text ids

> Area: moves, growth and room. Status: fixed.

**Found by** a tester of moves.

**How it showed.** A download had outlasted its batch when nodes were added. It ended in an error after 243,362 of 400,000 pairs.

**Cause.** [The fix for numbers](a-move-cuts-a-long-download-off.md) kept a stream's pages with the old cells' pins. Its names were still asked of the newest layout, which never had that batch.

**Fix.** `NamePins` keeps the layout and the nodes that a stream's names come from, and a worker reads names from the pins that its stopped copies have left.

**Cost.** After the move, such a stream's names come from disk.

**Test.** `a_download_with_text_ids_that_has_outlasted_its_batch_goes_on_across_a_move`.
