# A forced recovery may lose updates, and nothing else

> Area: faults of the log. Status: current. Summary: going on without lost log nodes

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

## What an operator may meet

Each recovery adds 10¹² to the batch numbers, and a batch that was lost answers 404. Plain reads answer 503 until their graph has published again, which it does at once.
An open manual batch that has updates is left for you to close.

If the surviving log is older than the workers' checkpoints, each graph goes on from its newest whole checkpoint, with its connectors' positions of that time.
A graph that was created or undropped since comes back too, under the name that it had last. One that had that name before is [kept among the dropped](../docs/operating.md#undoing-a-drop).
So is a graph that was created or undropped since, and then dropped. Other drops that the log lacks are undone, and its quotas apply, so set later ones again. Checkpoints on nodes that you named as lost are used only as a last resort.
So to give up a node's log and still use its checkpoints, move its files `log-*` away and do not name it. What a recovery goes on without stays in [the quarantine](../docs/recovery.md#the-quarantine).

If no surviving node has the beginning of a log, the lost nodes must run as well, and **the cluster then starts empty**. Salvage the folders first.

| it waits for | what to do |
|---|---|
| a part of a log whose reads fail, which may be sound | Mend the disk. Or give that part up: force the recovery again with the node named as lost, or stop the node and replace the file by a copy from `dd if=FILE of=COPY conv=noerror,sync`, which keeps the entries before the bad sector. |
| a lost node that cannot even read which generation its log is of | Move its `log-*` files away. |
| a worker that may have a checkpoint | Start it, or force the recovery again with it named as lost. |
| a checkpoint's file that no node can read | Mend its disk, or remove the file and so give up that checkpoint. |
| room for a graph whose checkpoint is newer than the log | Add memory or nodes, or shrink or drop another graph. Until such a graph has published, all graphs on its nodes answer inserts with 429. With manual batches, close the open one if that lasts. |
| a graph that has no checkpoint left, and answers updates with 429 | Start the workers that may have one. If it is newer than the surviving log, force the recovery again without naming them. If the graph has moved since that log, or the cluster had run on old copies, salvage [the quarantine](../docs/recovery.md#the-quarantine). Only then drop the graph and restore a backup, and do so soon: it keeps the log from being shortened. |

As a safeguard, the log nodes and the first eight other nodes are *witnesses*, which note how far the log has come. If one has seen more than any log holds, the cluster answers 503 and waits for you.
A starting log waits 1 s for all witnesses and 10 s for most. At its first start in copied folders it waits 5 min for all, if the file system records when a folder was made.
Nothing shows that all disks have gone back together. A log node keeps its note beside its folder too, as in `node-0.witnessed`.

If logs of both sides meet, after a restart or a network fault, most voters decide, and the other logs go into the quarantine. Without such a majority they all wait, and the status names the two sides.

The first node of a grown cluster runs as a cluster of one if it starts with both its disk and its configuration from when it was alone. As soon as it hears the
others, it moves its log and checkpoints into the quarantine, and joins again. If it took writes meanwhile, the cluster lacks them, and the status warns of that until you remove the file `bookmark` from its folder.

A node that comes back with files from another cluster, or from before a fresh start, moves its log into the quarantine, ignores its checkpoints, and catches up as if its
disk were empty. If no majority of the log nodes has files of one and the same cluster, all wait and say so.
