# Just after `add` had made three nodes of one, the loss of the first disk still took everything

> Area: moves, growth and room. Status: fixed.

**How it showed.** A simulated node of its own got two more, and its disk was emptied as soon as the second `add` was done. Nothing was ever
published again.

**Cause.** The change was done once the new nodes voted. The log had been cut, and the checkpoints were copied only afterwards.

**Fix.** Adding a voter is done only when every stable checkpoint has its copies. A node that is down is not waited for.

**Cost.** Those two `add`s take as long as the copying.

**Test.** `the_first_nodes_disk_may_be_lost_as_soon_as_the_third_has_been_added` in `sim`.
