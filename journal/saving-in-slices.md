# Saving a cell beside its jobs

> Area: faults of workers. Status: current. Summary: a cell is frozen in a millisecond and written in slices, and large merges of its view leave the job

**A checkpoint stopped a cell of 30M edges for 250 ms, and now does for 1 to 3. Its file has the same bytes, so no format changed.**

## The problem

At 2 billion edges every freshness over 450 ms in a calm stream was [a checkpoint](where-the-time-goes.md). Each took 240 ms of CPU in the median cell and 2.4 s when it was whole, nearly all in packing lists.
The longest merges of a view took 340 ms. Both can be seen on one machine, with two cells of 30M edges that save every 14 s:

    RUST_LOG=info,openraft=off,stopwatch=debug roundhouse bench planted --weighted --uneven --edges 60M --degree 34 --rate 30k --duration 45s \
        --nodes 3 --memory 8GiB --up-arg=--cores=2 --up-arg=--replicas=2 --quality-samples 0

## Options

| option | outcome |
|---|---|
| Let the replicas save at different times | On paper. A checkpoint is of one batch. And it does nothing for one replica, or while the other is away. |
| Share pages with a snapshot, or fork | On paper. One job changes 40,000 records, and so nearly every page of them. |
| Write the stripes ahead, and only the changes in the turn | On paper. The loader would allow it, as it takes each slot from the newest increment. But 20 s of changes are much of the cost, and a whole checkpoint is not known ahead. |
| Write a slot out of turn when it is about to change | On paper. It needs no memory. But the bytes would depend on timing, and a fetch could no longer go on from another node. |
| **Keep such a slot until its turn** | Chosen. The bytes are those of a save at once, which is also what the tests compare with. |

## How it works

Freezing sets each array's marks of changes aside, and writes the head. Slices of about a millisecond follow whenever no step has the cell, which is mostly while it waits for its peers.
A cell that is never idle gives a fifth of its time to them. A slot that is still to be written is packed just before its first change, and kept.

What is kept comes out of one purse for the node, of a 128th of its memory. When that is empty, the array writes all that it has left to a temporary file, which is dropped in pieces of 8 MiB as it is copied.
So does an array that is renumbered. The job waits for that, as it used to for all arrays.

A job now merges only those runs of its view that are under 512 KiB. Larger ones are merged on another thread, and swapped in. With over twelve of them, as in an import, the job merges them itself.

## What each gained

The laps are the stopwatch's, so each row is one change's own gain. These are single runs on a busy machine, of a release build before and the test profile after.

| ms for which a job waits | before | after |
|---|--:|--:|
| a checkpoint of 30M edges every 14 s: median; longest | 248; 408 | 1.1; 3 |
| the same for 10M edges, twice a second | 23; 48 | 0.8; 6 |
| the view and the outbox, in CPU time: the slowest 1%; longest | 17.5; 512 | 5.9; 8 |
| a thread or a slice: the slowest 1%; longest | 10; 15 | 21; 126 |

The last row is the price. Its long waits were all in jobs without updates, whose steps follow each other with no gap. In the stream the longest near a checkpoint was 11 ms.
The 250 to 350 slices of a checkpoint took 0.55 to 0.8 s there, which it becomes stable later by. The limit for the stop is the head, which is what remains.
With the large cells the longest gap fell from 555 to 356 ms, and freshness p99 from 549 to 462, though the first run came sooner after the load. With the small cells p99 was 129 and 131 ms.

On 16 nodes of 64 MiB that were nine tenths full of `wide`, the median stop fell from 11 ms to 0.8 and the longest from 54 to 12. The peak of memory was 58.7 and 58.6 MiB, and that of the disks 1,353 and 1,306 MiB.

## What failed

- **Slices that grew with the time since the last one.** That was never run at size. The slowest cell of a job never waits, so it would have had the largest slices just before each of its steps. They now grow only once the whole save is overdue.
- **Disks of a few times a checkpoint's size.** One case of the test that fills them stuck, with a checkpoint that never fitted. It passed with the purse empty, and failed with the merges put back, so the slices had done it.
  That case ran out of space twice before this change too, and got out. A disk that could not take the cell's memory and four times its view now gets one thing after another, as before.
- **Slices for empty cells** cost each such graph one more turn of a thread, so those are written at once.
- **A test with no margin.** The further turns of threads changed the simulation's draws, and an expected failure of betweenness then took 28.31 s to recover where it allows four jobs, or 28.27.
  No seed has a stable checkpoint when its kills begin. [The leader's wait for one](bugs/outage-lengthens-the-wait-for-a-checkpoint.md) was what took the time.

## What is left

- A hub is packed at once when it first changes during a save, or its slice comes.
- The head is written in the turn. It has the exact solver's prices, a block, and the names of a graph with text ids. Betweenness is written at once.
- A node that has just loaded a cell may write it whole. That stops no job now, but still takes seconds of a core and the space.
- A replica whose node has fetched the checkpoint already still clears its marks in the turn.
