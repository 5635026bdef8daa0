# What an update costs

> Area: speed and scale. Status: current. Summary: what an update costs on large nodes, against the hardware's limit

**Problem.** Three nodes of 8 GiB took about 4M updates a second with the auction, for over 4 CPU-s a million, and loaded 50M edges in 11 s.
The targets are 10M a second at 2 CPU-s a million, and 4 s. The rate [has since been reached](#ten-million-a-second), and **the CPU and the load are still missed.** [earlier-figures.md](earlier-figures.md#large-nodes) has the figures.

## The profile and the roofline

`perf record -g` of the three nodes, on 32 virtual cores that ran nothing else but the generator. It is of e8dfb821, which has the first four changes below.

    roundhouse bench dense --edges 50M --nodes 3 --memory 8GiB --up-arg=--auction --rate 10M --markets 10 --nice 10 --duration 6s --quality-samples 0

| µs for an update | the stream, at 4.4M a second | the load | floor, estimated | how that is reckoned |
|---|--:|--:|--:|---|
| the gateway: parsing, tagging, reserving | 0.14 | 0.16 | 0.04 | 48 bytes, a word at a time, and four hashes |
| three event loops: sockets, checksums, coding, wake-ups | 0.38 | 0.25 | 0.05 | 150 bytes, copied twice |
| appending to files: the log, outboxes, undo logs | 0.18 | 0.06 | 0.03 | 70 bytes of new page cache |
| applying it to the store | 0.68 | 0.38 | 0.10 | six cache misses that overlap |
| the auction's steps | 2.00 | 0.82 | 0.3 | a few looks at each edge of a vertex that has come or gone |
| the rest: sifting, paging, the allocator and its locks | 0.55 | 0.42 | 0.03 | |
| **all** | **3.93** | **2.09** | **0.55** | |

At 2 µs, 10M a second would take 20 cores, and the generator about 8 more. The auction alone takes those 2 µs. Its time is cache misses: in
`cover_edges`, 28% of the samples wait for a list and 52% for a neighbour's record. No part of the way in is worth more than a tenth.

Beyond 5M a second the generator falls behind on the same 32 cores, with seven threads or ten, while the cluster's batches are a third full.
So we do not know the cluster's own limit. A generator on another machine would show it.

## Each change

Unless a row says otherwise, its figure is from single runs on eight busy cores.

| change | by itself |
|---|---|
| A job of many inserts leaves gaps for the next to fill, up to an eighth of their number | compaction had 9.7% of a stream's samples, and then fell below 2% |
| A graph is split as soon as a full batch waits behind a job, gets no further job on its old cells meanwhile, and need not wait for founders to be steady | 4.3M edges were moved, and results paused for 1.2 s; then 1.3M and 0.5 s |
| A large gateway keeps bodies in memory. It had 1 MiB for them, so most went through a file on the event loop | not measured alone |
| The last digits of an id are parsed at once, and the undo log is packed like updates, in about 11 bytes for 24 | not measured alone |
| A cell on a large node may keep 9 MiB of early pages. With 1.5 MiB it could not hold those of four queued jobs, and had to ask for them again | not measured alone |
| Requests, entries and messages are decoded without a copy; large cells get pages four times as large; large slabs grow in larger steps; heaps keep 8 MiB at their ends | not measured alone. Decoding had a tenth of the event loops' time, and waiting for locks about 4% of all |
| The auction fetches the edges of queued and noticed vertices ahead | its steps in `study`, two runs each: 1.00 and 0.99 µs an update before, 0.88 and 0.95 after |
| [A request that is too many for the open batch is held](bugs/429-in-a-flood.md) | it came after the figures in earlier-figures.md, where the last 0.1M edges of one load took 0.6 s |

All but the first four and the last together took the load from 8.1–8.3 s to 5.7–7.6 s, in two sittings. Changes to the auction's rules came in the same time.

## What failed

**A load that repairs once.** Every result must be proved within 2+ε, so a job cannot leave repair out. But a job of inserts alone could leave out
the sweeps and the review of raises, which only improve prices.

    study dense --auction --edges 12000000 --grid 2x3 --cell-mib 900 --load-jobs 32

| such a job | steps, µs an edge | quality at the load's end | pairs 10 jobs later |
|---|--:|--:|--:|
| **does all** | 0.27 | 0.893 | 115,908 |
| does not sweep or review | 0.16 | 0.884 | 114,108 |
| nor call carriers, and calls at most one load for 32 inserts | 0.15 | 0.884 | 114,132 |

The work is only put off: the matching then lags by about five jobs. That would buy speed with quality, so it is not kept.

**Leaving as many gaps as a job has inserts.** Room that a few deletes had freed then came back a batch late, which a nearly full cluster cannot afford.
So the first 1,024 inserts of a cell leave none.

## What users call

[earlier-figures.md](earlier-figures.md#what-users-call) has the table. The worst gap was a backup, which packed, unpacked and checked every part on one thread.
With 16 parts at once it takes a third of the time. `load` handed each row from one thread to another, and in bunches it needs half the CPU: 2.6 and 2.9 s
for 5M rows, against 5.0 and 5.2. It is no faster for that. Like a restore and Python's `insert`, it has one request on its way at a time, so that
[what is saved is one number](loading.md), and a request of 15,000 rows takes about 10 ms. To go faster, the log would have to take a producer's requests in order while several are on their way.

## Ten million a second

The generator and the cluster had competed for the same cores. `bench --lead 10s` generates a stream of 4 s before it begins, as the `feedback` peer's generator also stays off its clock.
Such a stream books only the pairs that were published before it. Three nodes then saved 9.99M and 9.93M a second in two runs, with a p99 of 419 and 428 ms, for 3.1 CPU-s a million.
That is all 32 cores, and the matching falls to 0.90 of its bound. In two runs from which the host withheld over 1,000 CPU-s, they saved 5.5M and 5.1M.

A timeline of the load of 50M edges, which took 6.3 s, showed three waits that were not for the cells.

| wait | change | by itself |
|---|---|---|
| Relays were 430 ms behind the log. Each of a job's 120 entries went to another thread and back, through a busy event loop | a large worker sifts a mebibyte at once | full jobs came every 200 ms, and then every 110 to 130. The auction changed in between too |
| Putting the heaps in huge pages took 0.2 to 0.8 s on busy cores, and no heap can grow meanwhile. Two jobs stood still for 0.3 and 0.6 s | one page at a time, with a rest after each | results kept coming through such a pass. One stall of 0.5 s remained, and one at a checkpoint |
| While the graph was counted for its split, [writers got 429](bugs/429-in-a-flood.md#at-a-split) and slept for a second | they are held | the cells had been idle for 0.5 s. Not measured again |

With the first two the load took **5.7 s**, against 5.8 to 6.8 before. Its 31 full jobs need about 3.7 s at that pace, so 4 s is within reach only if no stall is left.

## What is left

- **A smaller record for the auction to scan.** Without weights it needs about four of the nine bytes, and a cell's records would then fit a core's own cache.
- **A thread for each cell.** A step now runs on whichever thread is free, so it probably finds the cache cold, and frees blocks of other threads' heaps.
- **Sockets on other threads.** In a load the event loops were about half busy on average, and every exchange waits for them.
