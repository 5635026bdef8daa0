# A manual batch was full at 32,768 updates when a source moved between them

> Area: requests and claims. Status: fixed.

**How it showed.** Each update was followed by a request that only moved its source, as an idle connector sends. After 32,768 the answer was
429, where the contract promises 200,000.

**Cause.** The ledger notes runs of entries that have updates for a graph, and their number is capped. Each such request ended a run.

**Fix.** A request without updates leaves the run alone.

**Cost.** None.

**Test.** `sources::a_manual_batch_takes_its_updates_from_a_source_that_moves_between_them` in the ledger.
