# Names lose their age when batch numbers jump

> Area: the matching. Status: fixed.

**Found by** a tester of moves and a tester of the gateway.

**How it showed.** After about every second restore, an old result could name a pair that never was an edge, a hub's `edges` got 503 for good, and readers took a node over its cap.

**Cause.** A name keeps 32 bits of the batch that admitted it, and these were compared with the reader's batch modulo 2^32. Batch numbers jump by 10^12.

**Fix.** A table knows its newest batch, from its last job or its checkpoint. A name counts as born in the last batch up to that which has its 32 bits.
That is never too early, so no reader gets a wrong name. No stored byte changes.

**Cost.** Reads of batches from before a jump take their names from the views.

**Test.** `a_name_is_known_from_its_batch_on_however_far_the_numbers_jump`.
