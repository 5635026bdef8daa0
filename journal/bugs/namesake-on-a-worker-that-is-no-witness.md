# After a run on old copies, a graph went on from the other history on a worker that was no witness

**How it showed.** Of 16 nodes, 13 went back to snapshots while three were away. After the stop and the forced recovery, one graph of eight had the earlier history's 4,500 edges in place of the later one's 3,000.
The status reported two different results for a while, and was then healthy.

**Cause.** Two of the three were no witnesses, and the log still listed them for that cell. [Nothing told their checkpoints](checkpoints-of-two-histories-meet.md) from the log's own of the same name.

**Fix.** A worker renews a bookmark whenever it is to make or keep a newer checkpoint. So its return stops the cluster, it removes no file meanwhile, and the recovery knows its side.

| other option | why not |
|---|---|
| prefer the copies of witnesses | in a large cluster, most cells have none |
| compare the files' fingerprints | only first cells have one, and the log forgets it once the checkpoint is stable |

**Cost.** One call to the leader and one synced note for each checkpoint of a worker. Its pause is a second, and one more for every 64 nodes, so the leader hears about 64 in a second at most.
Each such worker also asks once at its start. This was not measured.

**Left.** A worker whose bookmark is from before the fork, as it was stopped within that pause, or had not left 0.3.0.

**Test.** `a_recovery_after_a_rollback_uses_no_namesake_from_a_worker_that_is_no_witness` in `sim`.
