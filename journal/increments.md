# Checkpoints in increments

> Area: faults of workers. Status: current. Summary: a checkpoint has the changes and a few stripes, so a takeover replays about a second

**A cell of the matching saves its changes and a few stripes, about once a second. With cells of the real size, a takeover fell from 12 s to between 2 and 4 s,
and the CPU time for which a job waits from 110 ms to between 17 and 60. The bytes did not fall: the matching itself changes too much.**

## The problem

At 2 billion edges, results were late for about 10 s in every 26, which was the period of checkpoints. Each replica stopped to write 160 MB, and others fetched that at once.
A cell that had lost both replicas replayed up to 25 s of work. The targets were a tenth of the bytes, stalls of some tens of ms, and a takeover within 2 s.

    roundhouse bench planted --edges 30M --degree 12 --rate 7400 --nodes 11 --memory 256MiB --producers 8 --up-arg=--auction \
        --duration 100s --settle 30s --fault kill --victim twins --fault-every 33s --fault-for 8s

That gives 2×2 cells with 7.6M edges and 2.4M vertices each, as at the real size. Two things differ. A cell has 2 peers and not 32. And its view is about eight times too large,
at 30 to 80 MB, as four cells share the pairs of two rows.

## Options

| option | outcome |
|---|---|
| A rare base of the edges, which the log brings up to date, and frequent files of the vertices | On paper. Slots and the order of links follow from when jobs drop records, so the log alone does not give them back. And the vertices are 27 MB, which is too much for every second. |
| A rare whole file, and deltas | On paper. The whole file still stops a job, or needs a copy of the cell. |
| Deltas of pages or cache lines | 90% of the pages and 28% of the lines change in 26 s. A list that grows also moves another. |
| Increments that are never synced, beside rare stable checkpoints | On paper. Outboxes and the log would be kept for minutes, and there would be a second way to recover. |
| One chain for the edges and one for the vertices | On paper. For the same size of chain it saves up to half of the stripes, and none of the changes. |
| **Changes and a few stripes in every checkpoint, vertex by vertex** | Chosen. There is no base, so no job ever writes a whole cell. Prices are saved, so P6 needs no new argument. |

Changes are noted in one bit for each id, record, mate and list. The index of ids is now three quarters full at its emptiest, and not 70%, which pays for those bits.
Charging a byte more for a vertex was tried first, and would have made a full cluster's backup too large for an equal one.

## What each step gave

All are single runs of the command above in the test profile, some without the faults. The 32-core machine had a load average of 130 to 240, so times are upper bounds.
The benchmark found every answer correct. Bytes are those of one copy of one cell, and three nodes have one.

| | a file, MB | MB/s | CPU of the stall, ms | takeover, s |
|---|--:|--:|--:|--:|
| before: an image of the memory | 180 to 208 | 7 | 110, in an earlier study | 6 to 23, in [earlier runs](stalls.md#both-twins-which-is-still-missed) |
| vertex by vertex, with three bytes a link; always whole | 143 to 161 | 5.7 | 180 to 260 | |
| the same, with lists fetched ahead | 136 to 173 | 5.7 | 180 to 220 | up to 12.2 |
| increments, with stripes as large as the changes | 65 to 138 | 8 | 130 | 8.7, 7.1, 6.3 |
| **an eighth of the stripes at most, and no waiting for a turn** | 10 to 25, and 60 to 90 with the view | 15 | 31 to 61, and 107 at most | 2.1, 2.8, 3.0 |
| the same, with later changes to the auction | the same | 17 | | 2.3, 4.1, 3.3 |
| the same on the sampled method | 4.6, and 38 with the view | 6.4 | 17 to 28 | 2.9, 1.8 |
| the simulation, where 10 of 30,000 loads move between checkpoints | under a tenth of a whole one | | | |

A takeover is now 0.7 s to notice the loss, 0.75 s to load a chain of 200 to 450 MB, and the replay. In all these runs the node that took over had the chain already.
`results_go_on_within_two_seconds_when_both_replicas_of_a_busy_cell_are_lost` is expected to fail, with 4.3 s.
The nodes' folders took 5.6 to 6.6 GB at most, where they had taken 4.6.

## Wrong guesses

- **That the changes would be small.** The updates of a second touch 0.1 MB of a cell. But the auction changes 0.4 to 0.65 MB in *every job*, or about 5 MB a second.
  Some 3,500 pairs change in each result for no update, and we take those for the evictions by the last free loads. Sweeps then move the prices of many times as many vertices: four fifths of the bytes.
  A job noted about 41,000 records, and 18,000 to 40,000 once only those that really differ were noted. The auction changed in between. So a short replay costs 5 MB a second at least, and a tenth of the old bytes would be 0.7.
  **Both targets can be met only once the auction's work follows the updates.** We chose the short replay, as an even 15 MB a second is an eighth of a gigabit link, and stops no job for long.
- **That frequent checkpoints would begin by themselves.** A whole one took 6 s to become stable, and by then so much had changed that the next was whole too. With increments whose stripes
  follow their changes, it stuck at half a cell every 10 s. It converges only if a byte more in one checkpoint leads to less than a byte more in the next.
- **That an order could carry a flag.** The cluster state keeps jobs already encoded, so those of 0.1.0 no longer decoded. A node now sees from its own files when a chain is three times too large.

## What keeps it safe

- A node holds a checkpoint only if it holds the one before, and writes a whole one if it does not. So rot in all copies is mended by the next checkpoint, as before.
  A cell that only one node keeps is always saved whole: rot found while an increment is pending would leave nothing to build on.
- A replica that is catching up would be overtaken by every checkpoint, so none is ordered early meanwhile.
- The simulation's graphs are mostly too small for increments. With the period forced to between 2 and 16, it passed 385 seeds of eight kinds.

## What is left

- [Later runs on machines of their own](real-size.md) had no such late results, and found that checkpoints alone had not caused them. A stand-in that must fetch the chain takes over 4 s.
- The view is saved whole once in a period, and a hub whenever one of its links changes.
- A graph with text ids is always saved whole, as its tables do not know their changes. Whole checkpoints stop a job for nearly twice as long as they did.
- Records are not compressed. By our arithmetic that would save a quarter.
