# A source that only moved its position could leave a manual batch no room for its updates

> Area: requests and claims. Status: fixed.

**How it showed.** With one update in the open batch and 400,000 empty requests of a source after it, every write got 429.

**Cause.** An open batch keeps the log from being cut, each request takes an entry, and a log node has memory for only so many.

**Fix.** Empty requests must leave an entry for each of the 200,000 updates that the batch is still promised. They cannot be made free: each is
saved, and nothing after the batch's first update can be dropped before it is closed.

**Cost.** Under manual batches an empty request gets 429 sooner: once there are about 190,000 more of them than updates. A connector that
meets this waits until the batch is closed.

**Test.** `sources::a_manual_batch_keeps_entries_for_its_updates_however_often_a_source_moves` in the ledger.
