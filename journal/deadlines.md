# Time and deadlines

> Area: the matching. Status: current. Summary: a time for each batch, and claims, vertices and edges that run out

**The problem.** A small dispatch service needed a second database for its offers, and still booked a delivered load again 35 times in 857. The contract's answer is durations.
They count from a batch's time, and run out at the *start* of a batch. Every replay must end the same things in the same batch.

## When a batch gets its time

Cells apply a batch's updates as they are saved, long before the batch ends. But what runs out must go first.

| option | why not, or why |
|---|---|
| The time of the batch's first update | Nothing has to wait. But a manual batch, or one behind a slow job, can be open for minutes. An offer that came late in it would have run out at birth. Not built |
| Apply at once, and mend at the close | An insert of a retired vertex would have to be kept, in case the retirement had ended. So would every edge that a batch inserts at a vertex that might expire. Not built |
| Cells buffer the batch | A few MiB for each cell that no reservation covers. Not built |
| End a job with every batch, as claims do | One block of a week would let a slow graph set the pace of all others. Not built |
| **The log holds the updates until the batch ends, and feeds its time first** | They are in the log anyway. It costs 16 bytes of state for each batch, and only while a graph has deadlines |

A usage probe needs the cells to apply an open manual batch. So it fixes that batch's time early, which is the one case in which the time is not that of the end.

## Whose clock

The cluster state's own clock only counts what leaders have seen pass, so downtime would not count. The leader's calendar alone would let one wrong machine end every offer,
and the time could never come back. So the leader asks the voters twice a second, and takes the latest time that a majority have reached.

The first design kept an offset for a time that had got ahead. But clocks that are set back by mistake and then mended would leave that offset behind, and every deadline would come early by it.
The rule that was built follows the calendar whenever that has caught up, and otherwise runs at 31/32 of its pace.

A fall of under 950 ms is not taken for a clock that was set back. The limit was first 250 ms, and the simulation found that a leader with a fast clock then put the time ahead by more than a second:
it carried each reading too far, and took every fresh one for a setback.

Three real nodes were also run under libfaketime. With the leader or a follower a day ahead or behind, also with the third node dead, batch time stayed within 20 ms, and an offer of 2 s lasted 2.0 to 2.1.
It lasted as long after all clocks had been set back an hour, and after the time had got an hour ahead. Putting all three ahead ends the offers of that hour, as it must.

## In the cells

An expiry needs no message: a vertex's deadline is kept in every cell of its line, and all are told the same time. The price is 32 bytes for each of those cells.
Two B-trees, by subject and by time, would have been charged about 150 for their worst case. A heap with the store's own index takes 24 and up to 7.7.

A text id must not pass to another name while a block is about it. So a block also sets a deadline for each of its ends, which the sweep of names looks up.

An expired vertex's claimed edges go when their claims end. A fleet may have a million, and an expiry can reserve nothing, so that is one more bit for each record.

A renewal is not judged at all. When the job ends, each pair takes the duration of the last claim that its holder made, and the gateway sees who holds it. So neither method's judging has changed.

## Backups

A backup adds the log to a checkpoint, and what a clear spares depends on who was granted what. The salvage already judged claims again on the few edges that any claim names.
Backups now do that too if the log has a clear or a time. For all other edges they let the measure's own cell apply the updates, without a job.

## What it costs

`roundhouse bench dense --nodes 3 --rate 200k --duration 12s --up-arg=--auction`, with the dev profile. The nodes and the bench shared eight cores of a very busy machine. Each row is three runs, taken in turn.

| further flags | CPU, s per million updates | freshness p50, ms | p99, ms |
|---|--:|--:|--:|
| none | 5.4, 5.7, 5.3 | 46, 45, 58 | 98, 88, 111 |
| `--claims 2500` | 7.5, 7.8, 7.5 | 102, 93, 119 | 203, 184, 240 |
| `--claims 2500 --offer-ms 1000 --refresh-share 0.5` | 8.0, 7.7, 7.7 | 86, 96, 108 | 244, 257, 288 |

The aim was to stay within a fifth of the first row, and it is missed. Most of the difference comes with the claims themselves: durations and clears add 3% to the CPU, and a quarter to the 99th percentile.
At 500,000 updates a second that machine did not keep up in five runs of six, so there is no figure.
[A later entry](claims-cost.md) has the causes, and what was done about them.

A cell's deadlines are saved whole in every checkpoint, and not in increments.
