# A move cut off a download whose batch was past its minute

> Area: moves, growth and room. Status: fixed.

**How it showed.** In the simulation: a slow download of `pairs` outlasted its batch, workers were added, and the stream broke.

**Cause.** Only the pins of the old cells had that batch, and those went with the cells. The new ones cannot be given it, as an export must not
depend on who is reading. The same went for a single cell that was moved to another node.

**Fix.** A copy that is stopped leaves its pins on its node until their leases end. A stream also asks the node that gave it the cell's last page,
and does not change over to a new layout once its batch has expired.

**Cost.** Up to four stopped copies on a node keep their pinned views, which no cell is charged for. A node that is stopped, as after a drain,
takes its pins with it, and such a stream is still cut off. [A pin that cannot be read](unreadable-pin-hides-a-copy.md) was mended later.

**Test.** `a_download_that_has_outlasted_its_batch_goes_on_across_a_move` and the next, in `crates/sim/tests/moves/readers.rs`.
