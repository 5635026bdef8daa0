# A batch that a forced recovery had lost answered 410 after a minute, as if it had been published

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** It answered 404 only until the last result of the old generation had expired.

**Cause.** A gateway called everything before its oldest result expired.

**Fix.** The ledger keeps the numbers that each recovery gave up, and gateways learn them with the results.

**Cost.** Format and protocol: one more list in the ledger and in its news.

**Test.** `a_lost_batch_is_never_said_to_have_expired` in `sim`.
