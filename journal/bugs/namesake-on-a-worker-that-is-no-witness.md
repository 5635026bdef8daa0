# After a run on old copies, a graph went on from the other history on a worker that was no witness

> Area: requests and claims. Status: fixed.

**How it showed.** Of 16 nodes, 13 went back to snapshots while three were away. After the stop and the forced recovery, one graph of eight had the earlier history's 4,500 edges in place of the later one's 3,000.
The status reported two different results for a while, and was then healthy.

**Cause.** Two of the three were no witnesses, and the log still listed them for that cell. [Nothing told their checkpoints](checkpoints-of-two-histories-meet.md) from the log's own of the same name.

**Fix.** Each file [says where it comes from](../timelines.md). So the worker's return stops the cluster, it removes no file meanwhile, and the recovery knows its side.

| other option | why not |
|---|---|
| prefer the copies of witnesses | in a large cluster, most cells have none |
| compare the files' fingerprints | only first cells have one, and the log forgets it once the checkpoint is stable |
| each worker renews a bookmark at each checkpoint | Built first, and deleted. It cost a call and a synced note each time, needed √N go-betweens, and lagged by a second or more |

**Test.** `a_recovery_after_a_rollback_uses_no_namesake_from_a_worker_that_is_no_witness` in `sim`.
