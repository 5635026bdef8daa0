# Opening old folders without the old methods

> Area: structure. Status: current. Summary: opening old folders without the old methods

**The problem.** A folder of format 15 or 16 has a checkpoint and the jobs since. Those had to run again to the very results that were published,
so the auction and betweenness kept each older rule beside the new one, in 33 places. Nodes of two releases could share a cluster, so gateways and the leader had their gates too.

## Options

| option | why not, or why |
|---|---|
| Extend the frozen `conversion` crate, as [the design](facts-and-timelines.md) had it | It would need a second copy of deadlines, blocks, clears and text ids, with all their rules. That copy would have to agree with the first, and would run only in upgrades. Not built |
| Load the old cell, and apply the tail to `Facts` alone | Facts do not run on a grid yet, and claims need their exchanges. Not built |
| **Load the old cell, and run the tail with the present method, unseen** | Chosen |

The third needs almost no code, because edges, claims and refusals never depend on the pairs. Each old job keeps its own end, so a claim meets the same edges and the same earlier claims.
The state that an old auction saved is a sound start for the new one: an upgrade of one node at a time relied on that already.

One entry, `Rebuild`, withdraws all results, and gives up the names of checkpoints and exports that were under way. The cells report none of the old jobs.
After the last one, each holds its edges, digest and number of claims against the published summary, and halts the graph if they differ.

Two rules of deadlines differ between formats 15 and 16, and belong to the facts. So a step still knows its job's format. Whatever is saved has the new one,
as an old format would drop fields that the other replica still has in memory.

## How we know that claims come out the same

- The old code gave 40 graphs of each format 18 jobs with claims, renewals, deadlines, clears, capacities and a move. A golden file has each job's edges, digest, claims, refusals and next deadline. The new code gives the same.
- The released folders in the fixtures open whole, also with kills throughout the upgrade.
- Release 0.3.0 was killed under twelve clients that claimed, inserted and set deadlines, on one to four nodes, with numbers and with text ids. After the upgrade every granted claim was held, and no refused one was.

## What it costs

- This upgrade stops all nodes, and old results answer 410.
- The auction must go on loading the layout `auction2`. If it is ever deleted, that layout needs a frozen reader.
- The old jobs run in the memory that the old method reserved. Both use the same budget today. A method that needs more must first move the graph.

## What is not built

A later release that changes a method has two ways. It keeps the old rule for one release, and upgrades one node at a time. Or it raises `OLDEST`, and all nodes stop.
Pausing one graph's results while the nodes change is not built. A paused graph fills its open batch, so its writes would soon be refused, and no node would count as healthy enough for the next to stop.

The checkpoint that was under way at the stop stays on the disks until a later one is stable, which takes seconds. A forced recovery in that time can adopt it, and then [withdraws the results since](bugs/recovery-adopts-an-old-releases-pairs.md).
