# A graph near its quota dated the manual batch of all

> Area: requests and claims. Status: fixed.

**Found by** a recorded run from outside.

**How it showed.** 300 new weights went to a graph near its quota, which had one running duration. Eight seconds later, an offer of 5 s in another graph had run out as it was granted.

**Cause.** A quota counts each insert as a new edge until the cells have weighed it. They cannot without the batch's time, so [that was fixed](drop-dates-a-manual-batch.md), for all graphs.

**Fix.** A request that only its quota holds up has only its own graph weighed, and not even that if it needs the time. It then gets 429 until the close.
A time for that graph alone would bring [a batch with two times](batch-has-two-times.md) back. Taking the inserts unweighed would let a client pass its quota.

**Cost.** A client of manual batches that has durations, and is near its quota, may have to close a batch early.

**Test.** `a_quota_is_no_reason_to_date_a_manual_batch` in the cluster state.
