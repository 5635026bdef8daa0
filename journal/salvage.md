# Salvage, and why adoption stays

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

## Why adoption was not deleted

The plan was to force a recovery only where the log's own checkpoints are whole, and to salvage and restore otherwise. None of these ways to do so was built:

| option | why not |
|---|---|
| the operator salvages and restores | The released steps bring such graphs back by themselves. On several machines, all folders would first have to be gathered in one place |
| the nodes restore as their own clients | It needs a state in which a graph is half there, closes that no client has asked for, and room for a cell beside its copy. That is no less code |
| one entry replaces all graphs at once | It would end the guards against late entries. But requests of an open batch can follow a checkpoint on a layout that the log has never had, so their trail must still be carried over |

And none deletes what applies `Adopt`, `AdoptMoved`, `Revive` and `Vacate`. A released folder may have those entries after its cut, and every start applies them again.
That code can go once old logs are no longer replayed by the running ledger. Until then, a new form of checkpoint must only tell `Remains` which sets of files are whole.

Membership is also still in the configuration as well as in the log. After a whole restart with old disks, only the file's `left` keeps [a past group of voters](dead-log-node.md) from passing for the present one.
