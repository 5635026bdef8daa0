# A checkpoint that does not fit twice is never given up

> Area: the log, disks and recovery. Status: open. Summary: A pending checkpoint that fitted on no two nodes kept its space for good; it still does under manual batches

**Found by.** Reading the code, while mending [the case in which it fits twice](pending-checkpoint-holds-the-disks.md). [A rolling upgrade on short disks](handover-fills-short-disks.md) then showed it in 8 runs of 8.

**How it showed.** The checkpoint stayed pending, and the copies that did fit kept their space. Deletes got 429, and the cells failed for space without end.

**Cause.** The leader keeps space for a checkpoint by the last one and the log since. Another program can take that space, 0.4.0 kept none, and a first checkpoint took 57 MiB where 20 were expected.
Nothing but a forced recovery gave up a pending checkpoint.

**Fix.** From format 18, an entry gives it up once some cell has had no two keepers with the space for 15 s, plus the time that the files take. Every cell must still have its stable checkpoint.

- The placement names that batch, and none up to it is ordered again. So workers may remove its files on a placement of any age. The entry and the one that makes it stable exclude each other.
- Its job stays as it is, so all copies forget the same results. A replay only writes no file.
- The graph then has no checkpoint for a minute, and for up to four after several in a row. That ends after 10 s if inserts have room.
- The size is a guess, and unfinished files take space themselves. So unless a node fails, the patience doubles each time, and a checkpoint that is only slow ends.
- Deletes go on while they leave as much as the temporary files take, and small ones while they leave half of that.

**A wrong guess.** We first let deletes in for as long as they fitted, as only they make the next checkpoint smaller. With 38 MiB free, all 600,000 edges were deleted and inserts came back after 200 s, in two runs.
With 25 MiB free the cells failed for good after 200,000 deletes, in both runs. So the cells now come first, and in ten runs bulk deletes got 429 before half of the edges had gone.

**Cost.** Each further try can stop results for about 20 s. Writes can wait for the rest to end after the disks have been enlarged a little: up to 49 s in ten runs. The entry and the placement's field are new in format 18.

**What is left.** It stays pending in these cases.

| case | why |
|---|---|
| manual batches | Tried in two ways. The leader ordered the same batch again by a late checkpoint, whose files a worker with the older placement would remove. With that forbidden, an insert that needs the memory of the past still got 429 after ten minutes, and nothing but a client's close could end that. |
| [format 17](handover-fills-short-disks.md) | Nodes of 0.4.0 cannot read the entry. |
| a graph that moves | The old cells go only once the new ones have their checkpoint, so another would have to follow at once. Its space is kept beforehand, unless another program takes it. |
| after 4,096 jobs without a stable checkpoint | At the cap of four times as many, no job could order another. |

Nor does it help if the cells' own files do not fit. In the simulation, 60,000 edges with 0.8 MiB free had no result after their checkpoint had gone, and with 1.8 MiB they had.

**Tests.** `a_checkpoint_that_fits_nowhere_is_given_up` and those after it, and `no_order_of_entries_orders_a_checkpoint_again_that_was_given_up`, in the cluster state. `a_checkpoint_that_does_not_fit_twice_leaves_the_disks_and_a_later_one_is_saved` in the simulation.
`a_checkpoint_that_fits_nowhere_is_given_up_under_manual_batches_too` is expected to fail.
