# Storms on a sparse graph once held results up for 4.7 s

> Area: the matching. Status: cause not found.

**Found by** a tester of the matching, on release 0.2.0, with one of two seeds and no script.

**How it showed.** 128 nodes of 64 MiB on 32 cores had 50M edges on 4M vertices, at 150 ms a round and 500,000 updates a second. Storms deleted up to 400,000 pairs. No job took over three rounds.

**What was tried.** The same set-up ran for 70 s on each of three graphs, with even, regionally skewed and wholly skewed degrees. Every 5 s a storm took pairs: scattered, in one region, there again, or with their loads.
The longest gaps were 1.46, 1.24 and 1.33 s. In the first run the cores were 95% busy through the storms, partly with other work at a lower priority. No graph moved, and no node warned.

In `Lockstep`, with 4×4 cells of the same size and three such graphs, one with a hub of a tenth of the edges, the dearest job took 214 ms a cell. That was a storm that deleted a fifth of the loads.
Each job took two exchanges. On 128 nodes that is 27 s of CPU, or 0.86 s on 32 cores. With three rounds of 150 ms it explains the gaps above.

**Cause.** Not found. No step did work without a bound, and the gap did not come again.

Such storms still have a freshness p99 of 1.8 s. [A later note](../auction-short-jobs.md#what-stands-in-the-way) says what that is made of.
