# Keeping a dropped graph for a day

> Area: clients and operators. Status: current. Summary: keeping a dropped graph for a day

**The problem.** A plain `DELETE` that a proxy had held back destroyed the next graph of its name, and [no gateway can tell](bugs/late-plain-request.md).
The contract wants 200, and the room back within two minutes.

| option | |
|---|---|
| Stop the cells at once, and keep the checkpoint and the log after it | All graphs share the log, which refuses writes at 1 GiB or 400,000 entries. A busy cluster comes to that in minutes |
| Copy that part of the log to files, and have the `backup` crate turn them into updates | A new kind of file to replicate. And the log says only which claims were asked for: a backup reads who got them from running cells |
| Workers move their files to a trash folder | Nothing copies them when a disk is lost, and the last updates are missing |
| **One last job that ends in a checkpoint; the layout then stays on the board without cells** | A move by way of the disks has such layouts already, so placement, health and drains look after the files. Coming back is the path of a crash |

Only the last was built. It appends four commands and changes no stored struct: the mark is the graph's name, and the time of the drop takes the place of that of its creation.
The old `Drop` entry still removes a graph at once, so old logs replay as they did.

**What it costs.** The room comes back after one job and one checkpoint. Meanwhile an insert that needs it gets 429, and a `PUT` waits up to 6 s and then gets 503.
Cells that fail, or take over 90 s, fall back to the first option, and that graph's updates are [carried until it can try again](bugs/outage-costs-a-dropped-graph.md). If its job has failed, it goes when the log is half full.

**What the first plan missed.**

- A manual batch may not be closed by a drop, so the last job has the number of the batch that is still open. A forced recovery took any result for proof of its close, and now leaves dropped graphs out.
- A namesake may have shown later batches, so a graph that is back shows nothing until it has published a new one.
- A graph whose move keeps failing kept its room for the whole day, and no other could spread. It is purged at once.
- `routes` went on catching up with a dropped graph's last batch, which gave a new, empty namesake a needless result. Busy cores hid that, as `routes` had then caught up before the drop.
- Workers do not note a dropped layout on their disks, or a forced recovery would revive it into room that others have taken.

**Tests.** `dropped` among the ledger's and among the simulation's tests of graphs, and `python/tests/test_dropped.py`.

## When a dropped graph goes

A dropped graph gives its memory back once it has made a last checkpoint, usually within seconds, or after a move that it was in. Its files stay for a day of
the cluster's running time. `undrop` brings it back with every acknowledged update, its pairs, claims and connectors' positions.

While [an archive](../docs/backups.md#the-archive) follows the cluster, memory and files come back only once that has the graph's end.

`undrop` takes the last dropped graph of that name, unless you give `--id`. If the name is in use again, give another with `--as`. It needs the admin's token, and
room for the graph on the grid that it had. Under manual batches it waits until the open batch has no updates, so close that first. It then ends one or two empty batches.

A graph that was never written to is not kept, and no backup holds a dropped one. Its [sources](../docs/http.md#sources) count towards the cluster's 128 until it is purged.
These are purged before their day is over:

| which | when |
|---|---|
| the oldest dropped graphs | once all dropped graphs together took over twice the workers' memory for graphs, or a new graph makes more than [the limit](../docs/limits.md#sizes), dropped ones included |
| one whose job kept failing | once the log, which it still needs, is half full |
| one whose move to another grid keeps failing | at once |
| one that was moving, had no result, or has lost its files | in a forced recovery |
