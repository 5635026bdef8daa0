# What users call, with numbers and with UUIDs

> Area: clients and operators. Status: current. Summary: claims, `pairs` and backups with UUIDs, against those with numbers

**Problem.** The benchmarks stream updates at a high rate. Nobody had timed single calls on a graph with text ids.

`python/benchmarks/calls.py --edges 2000000` with both kinds of ids showed where they differ. It ran at 753aaae5 on four cores of a machine with a load average near 300, so only the CPU times say much.

| CPU time, the client's and the nodes' together | numbers | UUIDs | times as much |
|---|--:|--:|--:|
| a claim, with the jobs that follow it | 16 ms | 73 ms | 4.5 |
| a pair of `pairs` | 0.35 µs | 2.3 µs | 6.6 |
| an edge of a backup: the command alone | 0.8 µs | 3.2 µs | 3.8 |
| an edge of `load` | 5.2 µs | 12.5 µs | 2.4 |
| an edge of `restore` | 3.2 µs | 7.5 µs | 2.4 |
| a lookup | 0.7 ms | 1.0 ms | 1.5 |

## Three changes

Each touches one call, so each row is its gain by itself. These are three alternating runs on one cluster's folders, in the test profile, on the same busy cores.

| with UUIDs | before | after |
|---|---|---|
| a claim: ms; the nodes' CPU, ms | 59, 59, 53; 83, 70, 64 | 37, 46, 37; 22, 27, 23 |
| a million pairs: s; the nodes' CPU-s | 3.3, 3.2, 2.9; 4.1, 3.7, 3.4 | 1.8, 1.7, 1.7; 2.5, 2.4, 2.3 |
| a backup of 2M edges: s; the command's CPU-s | 4.3, 4.8, 5.6; 5.6, 6.3, 7.0 | 3.3, 3.0, 3.7; 6.0, 6.2, 6.8 |

**Claims.** Half of the profile was the sweep that frees names. Every claim or delete begins a round over all names, and a job without updates looked at 65,536 of each table.
So the next claim waited for such a job. A round now begins with 512 names, and grows fivefold with each quiet job. That makes it about three jobs longer.

**Pairs.** A stream named 256 pairs at a time, with two calls to every cell, and over a quarter of the profile was switching threads. The small pieces bound what 160 slow readers can hold on a node of 64 MiB.
From about 1 GiB, a gateway now lets a few streams take eight times as many. Smaller nodes are as before.

**Backups.** One thread looked up both names of each edge, which is mostly waiting for memory. Other threads now do that, as they do the packing.

## What is left

| gap | the profile | not built, and why |
|---|---|---|
| `pairs` still takes up to ten times the CPU of numbers | A fifth is the kernel, a fifth finding names, and a sixth allocating them | Packed replies would save the allocations, but change a message. A left end's cell could name it in the scan, which saves half of the lookups' calls |
| A lone delete still costs a whole round of the sweep, in idle time | | Sweeping only the shards that were mentioned fails for a deleted vertex, whose neighbours are in all of them |
| `load` and `restore` take 2.4 times the CPU | No function has over 4% | It follows the bytes: see [text ids](text-ids.md#what-it-costs) |
| Python's insert of one row takes 2 ms of its own CPU | Half is the HTTP library, and a third the checks of its input | Rows that come together should be sent together |

## All calls, after these changes

    ROUNDHOUSE_BIN=target/release/roundhouse python python/benchmarks/calls.py --edges 5000000 --ids number    # and 20000; and --ids text

One run each. Three nodes of 8 GiB and the client shared four cores of a busy machine, so the times are upper bounds. Degrees are very uneven.

| | 20k edges: numbers | UUIDs | 5M edges: numbers | UUIDs | what limits the large one |
|---|--:|--:|--:|--:|---|
| `load` of CSV, until a result shows it | 0.12 s | 0.13 s | 11.4 s | 23.9 s | the nodes' 24 and 47 CPU-s. Reading alone takes 1.2 and 2.1 s |
| `load` of Parquet | 0.10 s | 0.15 s | 10.7 s | 26.7 s | the same. Reading takes 0.7 and 1.8 s |
| Python's `insert` of a table | 0.06 s | 0.14 s | 16.1 s | 24.9 s | the same. Python takes 0.6 and 4.2 CPU-s |
| `restore` | 0.10 s | 0.11 s | 8.6 s | 17.9 s | the nodes' 16 and 36 CPU-s |
| `backup` to a folder | 0.14 s | 0.13 s | 3.5 s | 10.3 s | the command's 5 and 17 CPU-s |
| Python's `pairs`, of 2,000 and 498,000 | under 0.01 s | 0.01 s | 0.13 s | 1.03 s | the nodes' 0.14 and 1.4 CPU-s |
| `matching --pairs` | 0.01 s | 0.01 s | 0.14 s | 0.86 s | the same |
| a subscriber's snapshot | 0.01 s | 0.02 s | 0.32 s | 1.14 s | the same, and 0.3 CPU-s of Python |
| Python's `partner`; a vertex's `edges` | 0.6; 1.1 ms | 0.9; 1.2 ms | 0.7; 1.3 ms | 1.2; 1.7 ms | two fifths is Python's own CPU |
| an `insert` of one row | 4.4 ms | 6.8 ms | 4.0 ms | 7.4 ms | a sync of the log, and 1.5 to 2.8 ms of Python |
| a claim, one after another | 30 ms | 28 ms | 34 ms | 36 ms | one batch; they are at least 20 ms apart |
| a delete, until 20 subscribers have it | 42 ms | 43 ms | 50 ms | 58 ms | that, and one Python process for all 20 |
