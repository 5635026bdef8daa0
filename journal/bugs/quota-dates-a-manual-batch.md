# A graph near its quota dated the manual batch of all

> Area: requests and claims. Status: fixed.

**Found by** a recorded run from outside.

**How it showed.** 300 new weights went to a graph near its quota, which had one running duration. Eight seconds later, an offer of 5 s in another graph had run out as it was granted.

**Cause.** A quota counts each insert as a new edge until the cells have weighed it. They cannot without the batch's time, so [that was fixed](drop-dates-a-manual-batch.md), for all graphs.

**Fix.** A request that only its quota holds up has only its own graph weighed, and not even that if it needs the time. It then gets 429 until the close.
A time for that graph alone would bring [a batch with two times](batch-has-two-times.md) back. Taking the inserts unweighed would let a client pass its quota.

That was incomplete, as a test of the fix showed in two ways:

- At its quota an exact matching moves to the auction, and the count for that move asked for a probe of its own (3 of 3 runs). It now goes by the same rule, and charges what it cannot see at its worst. If the graph then does not fit, the move waits for the close.
- The leader looked for durations before it proposed the probe, and the first could enter the log in between (3 of 12 tries). From format 18 the probe is a `WeighUndated`, which decides when it is applied. Format 17 keeps the race.

A count for a move that has another reason than a quota may still date the batch. So may one that the close itself waits for.

**Cost.** A client of manual batches that has durations, and is near its quota, may have to close a batch early. Format 18 has one more command.

**Tests.** `a_quota_is_no_reason_to_date_a_manual_batch` and `neither_the_count_for_a_quotas_move_…` in the cluster state.
