# A mirror that was kept by `changes` kept a replaced graph's pairs

> Area: backups, the commands and Python. Status: fixed in part.

- **Found by** an outside test of the clients.
- **How it showed:** With manual batches, a new graph is empty at its namesake's last batch N. `changes(N)` gave only additions, and the mirror had one carrier in two pairs.
- **Cause:** The gateway gives no fingerprint for that batch, and the clients then compared nothing.
- **Fix:** Python marks changes from that batch as a snapshot, which is true whichever graph was read. Rust's changes have no such mark, so it answers 410 if it has read another result at that batch.
- **What is left:** Over plain HTTP, and for a Rust client that has not read the old result itself, the only sign is that `Roundhouse-From-Result` is missing.
- **Why no fix exists for that:** Take two readers. One has read the old graph at N, and the other the new and empty one, which the contract makes readable at N. Both send `changes?from=N`, byte for byte.
  The contract allows 410 only where `batch=N` gets it, so the second must get 200 and only additions, which is wrong for the first. Removals of the old pairs would be wrong for the second, and a purge leaves none to list.
  Another number for the empty graph would end a manual batch, which only a client may do. A subscription escapes by sending a snapshot, but `changes` has no such line.
- **Test:** `test_changes_from_a_replaced_graphs_last_batch_are_a_snapshot`, `no_changes_follow_a_batch_that_was_read_of_a_dropped_graph`. `changes_from_the_last_manual_batch_of_a_replaced_graph_are_refused` is expected to fail.
