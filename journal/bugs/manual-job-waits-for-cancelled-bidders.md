# A manual batch that cancelled bidders was never published

> Area: the matching. Status: fixed.

**Found by** a tester of the matching.

**How it showed.** One batch flooded a full fleet with bids. The next changed many pairs and deleted some bidders, and never had a result.

**Cause.** The job waited for idle records to go while it told the homes. Nothing bids in that phase, and a deleted load stayed in the queue of bidders.

**Fix.** A load that has lost its last edge in a cell withdraws its bid as the job begins. The wait also ends once nothing moves, which frees a job of format 15.
`job.rs` lists each wait, and why it ends.

**Cost.** None seen.

**Test.** `a_job_does_not_wait_for_the_bids_of_cancelled_loads` and `a_job_of_format_15_that_waits_for_them_is_ended`.
