# After a forced recovery plain reads went backward

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A client had seen batch 14. After the recovery a plain read showed batch 4, and `min_batch=14` got 503 until somebody
wrote.

**Cause.** The recovery renumbered the open batch, and closed none. So the newest result was an old one.

**Fix.** Every graph gets a job of the new generation, and plain reads answer 503 until it is published. Under manual batches the open batch
is closed only if it is empty.

**Cost.** Plain reads wait for one job after a forced recovery, or for the client's close if a manual batch has updates.

**Test.** `no_plain_read_goes_back_although_nobody_writes` in `sim`.
