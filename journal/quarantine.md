# The quarantine

> Area: faults of the log. Status: current. Summary: which files a node may delete, and where the others go

**The problem.** Nodes deleted by rules that hold only within one history. A worker removed any checkpoint before the stable one, and any of a layout that the placement lacked. A log node
removed its log when it was named as lost. After a forced recovery those may be the last copies: [returning workers deleted a whole graph](bugs/lost-workers-delete-the-only-copy.md) under a healthy status.

The rule is now that a node deletes a file only if a later entry of that file's own history has made it needless.

## How a worker knows

| option | outcome |
|---|---|
| each file has a position, and one function compares it with the log's | Added later, with [timelines](timelines.md). The files of released formats have none |
| judge each file at its deletion, by the recovery that its provenance names | Not built. A quiet graph keeps a checkpoint from before a recovery for ever, so an ordinary drop of it would fill the quarantine. The notes that a salvage needs are also rewritten by then |
| keep all checkpoints at every recovery | Not built. It doubles every worker's disk, also when nothing was lost |
| **sort the files once, at the first placement after a recovery** | Built. It needs one small note, and the old rule for deleting is then sound again |

A file is accounted for if it is its layout's pending checkpoint, or is not after the stable one and of the same generation. A worker that comes late finds later generations, cannot tell, and keeps all.
At first that also put files aside in an upgrade from 0.1.0, long after a recovery, as such folders note none and the conversion gives up pending checkpoints. There a file's own generation now counts too.
That cannot tell after a restore, so such an upgrade may still leave a needless quarantine.

Checkpoints are copied, and the originals are left to the usual rule. A second recovery can so still take a stranded graph on from them, and a chain that shares files with the stable checkpoint needs no special case.
Each copy is one whole file. An original of another history is never loaded, as its position gives it away. Logs are renamed.

A cluster on old copies has forced no recovery, so nothing is sorted. There a worker removes no file whose position the placement lacks, and a witness none until a leader has accepted its bookmark.

## Lots

Each event has a subfolder, in which files keep their names. A salvage so reads it with the code for any disk. The former prefix `foreign-` let a second log replace the first that had been set aside.
A lot is used again only if no name in it would be replaced, so a crash in the middle neither splits a log nor doubles the copies.

A plain salvage leaves the quarantine out. A second log may have the highest term, and would overrule the cluster's there too.

## The status

Log nodes that are no workers send no heartbeats. So a node with a quarantine tells the leader every 5 s, and one without sends nothing.

## What it costs

One listing of the folder a minute on each node, and twelve in its first minute. After a recovery, a copy of the checkpoints that it has gone on without, before that worker starts its cells.
Nothing is ever removed from the quarantine but by the operator, so it grows by at most one log and one set of checkpoints for each event.
`drops_moves_restarts_and_a_recovery_that_loses_nothing_leave_no_quarantine` in the simulation checks that ordinary work adds nothing.

## What is left

- The end of a lost log can be salvaged only while its checkpoint exists. If the recovery went on from that one, the next checkpoint replaces it.

## The subfolders

| its subfolder | has |
|---|---|
| `recovery-N` | the log of a node that the forced recovery N named as lost, and the checkpoints that it has gone on without. A worker that was late for it keeps all that have been replaced meanwhile |
| `foreign` | a log of another cluster or of an earlier start, a log that has [gone another way](../docs/recovery.md#old-and-foreign-disks) than most others, or the log and checkpoints of a first node that has run alone |

After a forced recovery a worker needs room for a copy of those checkpoints, and runs nothing until it has made that.
