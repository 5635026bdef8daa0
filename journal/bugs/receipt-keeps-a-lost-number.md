# After a forced recovery, a receipt was below a result that lacked its write

> Area: requests and claims. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** A recovery gave two unpublished batches new numbers. A repeat of a write of the second got its old number, and `min_batch` with that was answered by the first.

**Cause.** Only the sources' receipts were renumbered, and [claims had a way round](renumbered-claim-answered-early.md).

**Fix.** The answer to a repeat follows the ranges of lost numbers (`ClusterState::renumbered`). The stored receipt stays, as its old number tells whether an adopted checkpoint has replaced the request.
So the state is the same in every format.

**Cost.** None.

**Test.** `a_repeat_of_a_write_whose_batch_has_a_new_number_gets_that_number`.
