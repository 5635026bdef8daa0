# A drop or a usage probe gave a batch a second time

> Area: requests and claims. Status: fixed.

**Found by** a tester who checked a record of requests.

**How it showed.** After a drop and an undrop, durations of 4 s ran out in 113 ms, and other offers up to 7 s late. Another graph's inserts made a
deadline fire in the middle of a manual batch.

**Cause.** A drop told the open batch's time without fixing it. A dropped graph's claims waited for its last checkpoint. Each usage probe told the time again.

**Fix.** From format 16, a drop fixes the time, a dropped graph with claims gets a job when their batch ends, and a time that was told early is not told again.

**Cost.** One more job for such a dropped graph. Fixing the time [harmed other graphs](drop-dates-a-manual-batch.md), and has ended with format 18.

**Test.** `a_batchs_time_is_told_once_despite_a_usage_probe` and `a_dropped_graphs_claims_are_judged_in_their_own_batch`.
