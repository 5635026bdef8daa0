# A checkpoint with very many long positions could be written, and never loaded

> Area: moves, growth and room. Status: fixed.

**How it showed.** By reading. A forced recovery gives a graph the sources of the checkpoint that it adopts, and leaves it those that the log's end has created. That can be 256.
With positions of 4 KiB, its next checkpoint passed its check and became stable, but counted as damaged when a cell started from it.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** No more than 1 MiB of positions was read, which is just less than those take.

**Fix.** The limit is 2 MiB.

**Cost.** None.

**Test.** `a_checkpoint_with_the_most_positions_that_a_graph_can_have_is_read_back` in `node/store/tests/history.rs`. The one after it damages every bit of a file.
