# Salvage, and a forced recovery in one entry

> Area: faults of the log. Status: current. Summary: a backup from a stopped cluster's folders, and a forced recovery in one entry

**The problem.** A fifth of the notes on bugs are about forced recovery, which merges the surviving log with newer checkpoints inside the running ledger.
And it could do nothing once no log had its beginning: the cluster started empty beside whole checkpoints. Nor could any backup hold the updates of a graph whose job kept failing.

## One rule

Offline there are no numbers of layouts to keep apart, no room to find, and no entries that come late. What is left is small. A checkpoint is *behind* the log, *joined* to it, or *ahead* of it,
and a graph takes its newest of the best fit. The forced recovery now ranks its checkpoints by the same code, and adds only which of them the running ledger can take.

| who holds the claims that the log's tail asks for | outcome |
|---|---|
| run all cells again in one process | not built: it takes the whole cluster's memory, and a job that keeps failing fails again |
| a model of the rule | not built: it would be a further copy for each method of matching |
| **the measure's own cells, on only the edges that some claim names** | built. The memory follows the number of claims |

## How it was checked

- **Against a restart.** The simulation copies all disks every 7 s and at each stage of a move, under faults. A second cluster starts on them, and must show the salvage's digests and claims.
- **Against a forced recovery.** Once, we made both from the same disks at each of the 218 recoveries that the simulation's tests force. That found one gap: a log of which only the cut was left counted as none.
  The first comparison also proved less than it seemed to, as the salvage read the longer logs of the nodes that were named as lost. Those are now taken away, and the tests that put an old log back keep the comparison.
- **Against the last result,** at run time, if that has all of a graph's updates.

For 3.95M skewed edges from nine nodes, a fifth of them only in the log, it took 3.4 and 3.5 s of CPU and 43 MiB. A backup of the running cluster took 3.7 to 5.1 s of CPU. Both were development builds, on busy cores.

We had wanted it to need no configuration. But the method of matching is only there, and decides how a checkpoint is read.

The cells of 0.1.0 are read by the conversion, which also judges the claims of that release's jobs. So a salvage does not need its method.

## Taking adoption out of the log

The plan was to force a recovery only where the log's own checkpoints are whole, and to salvage and restore otherwise.

| option | outcome |
|---|---|
| the operator salvages and restores | Not built. The released steps bring such graphs back by themselves. On several machines, all folders would first have to be gathered in one place |
| the nodes restore as their own clients | Not built. It needs a state in which a graph is half there, closes that no client has asked for, and room for a cell beside its copy. That is no less code |
| a new and simpler rule, beside a frozen copy of the old | Not built. Requests of an open batch can follow a checkpoint on a layout that the log has never had, so it would be hardly simpler, and there would be two |
| **the leader merges on a copy, and one entry puts the outcome in force** | Built. Applying it merges nothing |

That ends every state in which a recovery is half done, and the numbering that was kept for those. An entry that comes late meets one test, of its index, where each step had its own. A later release may also
merge otherwise, and still replay this one's log. The entry leaves out the producers and each graph that no step has changed, as the whole cluster state can be larger than a frame.

**Then one way to adopt.** The steps were still commands, of which the leader made a list, and four tests said which checkpoint each could take. A fifth case was a fallback.
Now the draft merges in one pass. Every adoption puts the graph on the checkpoint's layout and skips to it, and one test is left: a job that may have been published must run where it did.
A salvage and a recovery find the graphs that the log lacks by the same function.

| to drop that test too | outcome |
|---|---|
| Withhold the results of such jobs, and run them anywhere | Not built. Their reports would contradict the published ones, so the check for that would need an exception |

**What cannot be deleted.** A folder of 0.1.0 may have `Adopt`, `AdoptMoved`, `Revive` and `Vacate` after its cut, and later requests must get their old verdicts. One module of 60 lines replays them with the draft's functions,
and only on a log of that release's format. So those functions would have to stay even if a recovery were always a salvage and a restore.

[The members](members-in-a-recovery.md) have an entry of their own.

## What a salvage holds

It joins the logs, so that one fills another's holes. Each graph gets its newest sound checkpoint and all later updates in the log, published or not. So the backup
includes an open manual batch, and may include a request that was never acknowledged. Dropped graphs are left out, and a graph that comes from its checkpoint alone loses its quota.

| if | then |
|---|---|
| half of the logs or more are missing or damaged; a graph has no whole checkpoint; or no log goes on from its checkpoint | It says so, and writes a backup only with `--accept-data-loss`. It cannot tell if all folders are old copies. |
| the cluster has run on [old copies](../docs/recovery.md#old-and-foreign-disks), and a witness's folder shows that | The same. The backup has the writes since the copies were put back. For the earlier ones, give the newer disks and the folders of the nodes that were away, and no others. |
| a read fails | It stops. Mend the disk, give a copy from `dd conv=noerror,sync`, or leave the folder out. |
| the folders have files of several fresh starts of the cluster | It lists them. Choose one with `--history`. |
