# A forced recovery may lose updates, and nothing else

The first override was a flag, `node --force-recovery` (last in fd4eae9): the node took its floor from whoever answered. A review
pointed out that the log then hands out batch numbers and indexes a second time, while cells, relays, checkpoints and gateways
still hold what was lost under those numbers.

We wrote three stories before the fix (`cargo test -p roundhouse-sim --test main forced::`), and ran them against the flag. All
failed. On three nodes batch 3 got a second result. On nine, twice, nothing was ever published again.

## The options

| option | what it leaves open |
|---|---|
| tell the operator to restart every node | checkpoints on disk and clients' notes still name lost batches |
| an entry that skips batch numbers and board versions | every relay's cursor and every letter in flight needs a fence of its own; a node that was cut off comes back with all of it |
| **a generation in the configuration, and an entry that skips** | it needs a restart of every node |

We built only the last. The hello already turns away a node with other settings, so one more setting shuts out every
process from before, and with it all that lives in memory. That leaves four things on disks.

- **Batch numbers.** Generation g counts from g × 10¹². The leader commits that step before it serves anything.
- **Terms.** They skip too. Otherwise the lost leader's entries could pass for newer than the survivors'.
- **A lost node's log.** Raft would overwrite its entries, but not its cut. The configuration names the lost nodes, and
  those throw a log of an earlier generation away.
- **The survivors' own tails.** See below.

## What we got wrong

We first meant to renumber only the open batch. But the longest surviving log may be a deposed leader's, and end in closes
that were never committed, of batches that the majority filled differently and published. So every batch after the newest
published one is renumbered. The second story fails without that.

We also meant to keep "whoever answers". A slow survivor is then left out, and may have applied more than the new leader
has. Naming the lost, and waiting for all the others, gives Raft's usual guarantee among the survivors. It also lets the
override expire by itself: it counts only while no log has an entry of the new generation. A flag would stay in a unit file.

## What is left

- If the survivors' log is older than the stable checkpoint that the workers hold, it names a checkpoint that they have
  dropped. Nothing wrong is served, but nothing new is either, and the way out is a backup.
- If a majority of the log's disks are emptied and *all* nodes start, the log comes up by itself with what is left, and
  cannot know that it has lost anything. The operator must force a recovery then, although nothing waits for it.
