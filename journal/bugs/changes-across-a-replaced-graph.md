# A mirror that was kept by `changes` kept a replaced graph's pairs

> Area: backups, the commands and Python. Status: fixed in part.

- **Found by** an outside test of the clients.
- **How it showed:** With manual batches, a new graph is empty at its namesake's last batch N. `changes(N)` gave only additions, and the mirror had one carrier in two pairs.
- **Cause:** The gateway gives no fingerprint for that batch, and the clients then compared nothing.
- **Fix:** Python marks changes from that batch as a snapshot, which is true whichever graph was read. Rust's changes have no such mark, so it answers 410 if it has read another result at that batch.
- **What is left:** Over plain HTTP, and for a Rust client that has not read the old result itself, the only sign is that `Roundhouse-From-Result` is missing. A 410 from the gateway would also refuse every reader that has rightly begun with the empty graph.
- **Test:** `test_changes_from_a_replaced_graphs_last_batch_are_a_snapshot`, `no_changes_follow_a_batch_that_was_read_of_a_dropped_graph`
