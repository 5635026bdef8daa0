# Keeping one history's batch numbers from meaning another's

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
| A random mark for each leader's term, kept in the ledger | Also tells a client that slept until the cluster had passed it. But the list grows, and changes the stored format |
| **Headers with the cluster's id and the result's digests, which clients remember** | No state in the cluster; about 110 bytes an answer |

Two results that differ only in who holds which claim have the same digests, and are not told apart.

**Tests.** `python/tests/test_histories.py`, and `restore` among the ledger's.
