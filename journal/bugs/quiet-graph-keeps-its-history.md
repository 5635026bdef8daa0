# A graph with no edges kept 283 MiB of files and a checkpoint of 201 MiB

> Area: memory. Status: fixed.

**How it showed.** A graph had a burst of inserts and deletes for 20 s, and then nothing. Its files stayed, long after its old results had expired.

**Cause.** Cells forget old results only in a job that ends in a checkpoint, and a quiet graph has no jobs. Their undo logs kept the last 32 jobs, however large and old.

**Fix.** The ledger notes each result that follows 500,000 updates, or more in a large graph. Once all results before it have expired, a checkpoint is due, and the leader closes a batch for it.
The undo log forgets at the same moment as the view.

**Cost.** An empty batch or two, a minute after such a burst. A load that only builds a matching's graph has none. Under manual batches the files go with the client's next close.

**Test.** `a_graph_that_goes_quiet_is_told_once_to_forget_its_busy_minute`, in `log/cluster-state/tests/cluster_state/log.rs`, and
`the_changes_of_a_few_large_jobs_go_once_their_batches_have_expired`, in `node/store/src/edges/undo.rs`.
