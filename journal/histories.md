# Keeping one history's batch numbers from meaning another's

> Area: faults of the log. Status: current. Summary: batch numbers after a restore, and how clients notice another history

**The problem.** A subscriber that resumed on a restored cluster with `Last-Event-ID: 40` was sent that cluster's changes after its own batch 40,
and ended with about half of its pairs wrong. And after [all disks were put back](bugs/old-majority-goes-back.md), our clients returned other results
under numbers that they had shown.

## After a restore

| option | |
|---|---|
| Count on from the backup's batch | The old cluster usually went further, so the same bug comes back a few batches later |
| Put the cluster's id into the event's id | Released documents say that the id is the batch's number, and `?from=N` has only a number |
| Always send a snapshot on resuming | Every change of gateway would cost the whole matching |
| Begin the next generation | The old cluster comes to the same numbers by a forced recovery, and so does a second restore |
| A digit above the generation | Numbers pass 2^53, and browsers round them |
| **The next generation, and an offset drawn from 4 × 10¹¹** | With 600 batches readable, a foreign number hits one with a chance of 1.5 in a billion |

Only the last was built. It needs nothing from a backup but its batch, which every format has. The ledger had taken the count of forced recoveries from the
open batch's generation, so a restored cluster would have ignored its first one. It now takes that from its tickets, and no stored byte changes.

The first plan drew a new offset at every restore. But a forced recovery puts all unpublished batches into one generation, where a falling offset would reorder them.
Results depend on batch numbers, so under manual batches the offset is a hash of the backup's batch. Two such clusters of one backup thus share their numbers.

## After old snapshots

| option | |
|---|---|
| Only refuse a batch below the last seen | Misses a cluster that has caught up again |
| **Headers with the cluster's id and the result's digests, which clients remember** | No state in the cluster; about 110 bytes an answer. Built first. It misses a client that sleeps until the cluster has passed its batch, and results that differ only in their claims' owners |
| Random numbers for batches after each election | Receipts name the open batch, and P6 needs the numbers to repeat |
| A random mark for each leader, by the log's index | A receipt has no index, and every idle leader would take a place in the list |
| **A random mark for each leader, by the position of its first request** | Added later, as *bookmarks*. 5 bytes in an entry of requests, 3 KiB of state, and 51 bytes a request and answer |

A leader's mark is a hash of its process's random number and its term, so the same election on old disks gives another. A client sends back the greatest position and mark
that it has been given. If that position now has another leader's mark, or has not been reached, the request is refused before it is applied.

- A gateway knows the present leader's mark, and passes such bookmarks by itself. So only a client's first request after an election asks the leader.
- The first plan sent the whole list to gateways, and let them judge. But their news is only vouched for, so it may lack a write that a newer leader has acknowledged, and a false alarm ends a client for good. The leader judges after a round with its quorum.
- A read asks for that verdict before and after its work, unless the leader has been silent for 1.5 s. A fixed 0.2 s would never have done for a distant gateway. Without one it is answered, as P5 allows, but with no bookmark, so the client keeps the one that is still to be judged.
- A snapshot of the leader's memory too, as of a running virtual machine, keeps its mark. Only the digests can show that.

**Tests.** `python/tests/test_histories.py`, and `restore` among the ledger's.

## What clients do after a forced recovery

A forced recovery uses no batch number twice, so clients go on after one. A subscriber whose batch was lost gets a snapshot. A read that waits for a receipt of a lost batch fails with 409.
If a client's last write was lost, its next one fails with 409 and says so. It then goes on under a new producer name, unless you chose the name. Python's `release` and `booking` then still release their pair before they raise. A `load` or a large `insert` whose first rows were lost
fails, and says to send all rows again. In a client that ran through it, a write or claim in doubt fails with `Forgotten` if the recovery may have kept it, but would not recognise its repeat.

## The headers by which a client can tell

A stale read that no leader can vouch for is answered without a new bookmark. Subscribe with the header `Roundhouse-Events: bookmark` to get a `bookmark` event before each `batch`.
Keep those too, if the subscription's answer had a bookmark.

A client can also check these headers of a read by itself, though only for batches that it asks for again:

| header | value | the history has changed if |
|---|---|---|
| `Roundhouse-Batch` | the batch | a plain read has an earlier one than the graph had shown before the request was sent |
| `Roundhouse-History` | a text that is drawn when a cluster first starts | it differs from an earlier answer's |
| `Roundhouse-Result` | the batch's `graph_digest`, and for a matching also its `matching_digest` and `claimed`, with commas | that batch of that graph had another before |
| `Roundhouse-From-Result` | the same for the batch in `from` | the same |

A claim's answer has the first three too, and a receipt the second. The last three may be missing, which says nothing. [Our clients](../docs/clients.md#if-the-clusters-history-changes) make these checks.

`POST /v1/batches/skip?past=N` is how `restore` makes the numbers [go on above](../docs/backups.md) a backup of batch N. It answers `{"open_batch"}`,
and a repeat skips no more. Under manual batches it gets 429 while the open batch has updates, and takes the admin's token.

`changes?from=N` is always about the graph that has the name now. If yours may be dropped and made again, check that the changes lead to the new `matching_digest`, and read all pairs if they do not.
