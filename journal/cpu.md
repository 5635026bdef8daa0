# CPU for a million updates

> Area: speed and scale. Status: current, with older figures. Summary: where the CPU went, and what longer batches and huge pages save

**Problem.** The target is 8 CPU-s a million on `dense`, with 128 nodes and 500,000 updates a second. At 499b04a it took 16 on one
32-core virtual machine (AMD EPYC, on a shared host) and 9 to 11 on another. Freshness had room to spare: a p99 of about 150 ms,
against 500. We took most of the cost to be per batch, and so to be had for freshness.

## Where it goes

`perf record -a` during the stream, on the first machine, by symbol. The matching includes the standard library's iterators that
it has inlined, so that share is rough.

| share of the nodes' samples | batches of 100 ms | of 250 ms |
|---|--:|--:|
| the matching: searches, and applying updates | about 47% | about 57% |
| the kernel: TCP and wake-ups | 32% | 24% |
| the C library: copies and allocation | 8.5% | 8% |
| the event loop, the mail, the log and the gateways | about 12% | about 10% |

**The guess was wrong.** Half is the matching, most of which follows the updates and waits for memory, and twins do all of it
twice. In the rest no function of ours has 1%.

## Longer batches

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 8s --quality-samples 1

499b04a with the constant changed, on the first machine, in the order 100, 250, 175, 325 (seed 1), 100, 250 (seed 2). The host
withheld the CPUs for 17 to 89 s a run.

| least pause, ms | CPU-s a million | freshness p50, ms | p99, ms | quality | churn a result |
|--:|---|---|---|---|---|
| **100** | 16.7, 15.1 | 90, 87 | 307, 149 | 0.993, 0.986 | 0.08%, 0.08% |
| 175 | 12.2 | 138 | 260 | 0.991 | 0.14% |
| 250 | 11.7, 16.3 | 178, 205 | 331, 503 | 0.988, 0.984 | 0.22%, 0.28% |
| 325 | 13.4 | 242 | 509 | 0.988 | 0.33% |

The curve flattens near 12, long before 8, and freshness reaches its own target first. So no pause meets both on that machine. The
default stays at 100 ms, as freshness is the number that matters most, and an operator who would rather have the CPU can say
`--batch-pause 200ms` (159bae9).

## Measuring on a busy machine

Whole runs differ by a fifth, which hides any one of the gains below. But twins do the very same work at the same moment, and sit
on neighbouring nodes. So we gave a change to the even or the odd nodes alone, with a patch that is not kept, and compared the two
halves' CPU over 15 s of

    roundhouse bench dense --edges 16M --nodes 35 --rate 160k --settle 15s --duration 19s --quality-samples 0

whose cells are as large as at full size. The load average was 110 to 135. With no change the odd half takes 1.08 to 1.09 times
the even (two runs).

| change | odd over even, when the even have it | when the odd have it | saves | |
|---|--:|--:|--:|---|
| the heap in huge pages | 1.25 | 0.86 (a first form, 36 nodes) | 13% or more | **kept** (99f804f) |
| fat LTO, one codegen unit | 1.16 | 1.00 | 7% | **kept**, as a profile |
| thin LTO, one codegen unit | 1.11 | 1.06 | 2% | |
| prefetching the neighbours' states and prices | 1.08 | 1.07 | under 1% | |
| Reno in place of the machine's BBR | 1.10 | | 1% | |

**Huge pages** were the surprise. A hundred processes take turns on each core, so every step begins by walking page tables, twice
over in a virtual machine. But a huge page is resident as a whole, and handing back one free page splits it. Asking for them from
the start would let the kernel fill every hole, up to the cap and beyond. So a node collapses its heap only while at most 4 MiB of
it is free and it is 24 MiB below its cap, and otherwise trims as before. At first a refusal stood for a minute, and a quarter of
the nodes went without: a call fails now and then, probably when the heap shrinks under it. It needs Linux 6.1. They were
suspected of a peak of 62 MiB, which had [another cause](between-nodes.md#resident-memory-and-the-allocator).

**LTO** was first part of the release profile (d900e9a). But its last minutes are on one core: a rebuild after a small change took 4 minutes
instead of about half of one, and a newcomer's first command waits for that too. So it is now `cargo build --profile production`.

## Another design: one plane of letters

Each twin sends twelve letters a round. If only the first did, and passed each round's inbox to the second in one message, 26
messages would become 14. Commit 9716478 tries that in every other ten jobs, with no care for failures, and has each cell print
its node's CPU; the next commit removes it.

    ROUNDHOUSE_TRIAL=1 roundhouse bench dense --edges 20M --nodes 128 --rate 250k --settle 10s --duration 35s --quality-samples 0 --keep

| CPU of the cells' nodes, ms a job (load average 150) | least | median | most |
|---|--:|--:|--:|
| two planes, 12 stretches | 269 | 292 | 356 |
| one plane, 13 stretches | 160 | 250 | 338 |

That is 14% at best, as the bytes and all the computing are the same. For it, the second twin could no longer go on at once: it
would have to notice that it is not fed, ask for a round's letters, and have its peers send it the next. It cannot tell a paused
twin from a long round, so every storm and load would set that off too. We kept the two planes, and failures that cost nothing.

## Where that left it

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 10s --quality-samples 1

One run each at about f72298a, which has no LTO, on the second machine while it also compiled (load average 24 to 40). The
matching's searches had changed too since 499b04a.

| | CPU-s a million | freshness p50 / p99, ms | quality |
|---|--:|--:|--:|
| 50M edges | 9.6 | 92 / 183 | 0.990 |
| 5M edges | 7.6 | 75 / 130 | 0.988 |

**The target of 8 is missed**, and that of twice a tenth is met. The first machine was not measured again; by the shares above it
should now take about 13. What would reach 8 there is not to compute everything twice, or to search less. The first costs
[the failures that cost nothing](twins.md), and the second quality.

## A second pass

We then looked for work to leave out.

| change | commit | what it saves |
|---|---|---|
| [Light jobs](light-jobs.md), and a search whose effort follows the updates | 79edd59 | 2.45 exchanges a job instead of 4, and a seventh to a third of the steps |
| An update fetches only what it needs: an insert not all of its longer list, and a deletion no state. A search that will look at most of a table fetches it in order first | 6497f13 | 4% to 11% of applying and 12% to 18% of the steps, in four pairs of studies side by side |
| An outbox is written 64 KiB at a time | b227152 | not measured alone. Writing files had 3% of the samples |
| Small messages grow in fewer steps | 750924e | not measured alone. Allocation had 5% |

On the first machine, with nothing else running, in turn, for seeds 71, 72 and 73. Every answer was correct. The last run of each
commit had a profiler beside it.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 15s --settle 8s --quality-samples 1 --seed N

| | CPU-s a million | freshness p50, ms | p99, ms | quality | waited for the host, s |
|---|---|---|---|---|---|
| 59b03c1 | 13.4, 11.7, 14.8 | 78, 76, 89 | 321, 138, 154 | 0.992, 0.993, 0.988 | 6, 3, 56 |
| **6497f13** | 9.5, 9.5, 9.9 | 72, 72, 72 | 138, 137, 140 | 0.991, 0.992, 0.988 | 3, 5, 5 |
| 711704d, `--up-arg=--batch-pause=150ms`, in a later sitting | 11.0, 8.8, 9.8 | 105, 103, 107 | 340, 192, 207 | 0.992, 0.992, 0.990 | 2, 3, 0 |

That is a fifth to a third less, and **8 is still missed**. Longer batches did not help visibly. The study gives the two commits
the same work, and expects a quarter fewer exchanges a second from the longer pause. But it also leaves fewer jobs to finish the
search before the stream, and sittings differ. We did not find out which it was.

    roundhouse bench dense --edges 50M --nodes 128 --rate 3M --markets 3 --nice 19 --duration 60s --settle 5s --quality-samples 1 --seed N

| 711704d, seeds 71 to 73 | saved a second | freshness p99, ms | quality | churn, % | CPU-s a million | waited for the host, s |
|---|---|---|---|---|---|---|
| the first machine | 3.00M in each | 250, 215, 217 | 0.989, 0.988, 0.985 | 0.32, 0.29, 0.31 | 6.1, 5.4, 5.6 | 5, 7, 8 |

**3M a second held in all three**, on 16 to 18 of the 32 cores. We did not run 59b03c1 beside it, and such jobs are never light.
The run that failed had waited 453 s for the host's processors, so most of the difference is probably the host's.

### What did not help

- **Awaiting the sender that came last in the same round of the job before**, so that fewer letters [wake a node](wake-ups.md).
  With 128 nodes, 8M edges and 80k updates a second, the workers slept 95,700 times in 9 s without it, and 88,200 times with it,
  in a run that had 5% fewer jobs. That is within the noise of the busy machine, so it is not kept.
- [Light jobs](light-jobs.md#wrong-guesses) has the narrower walks.

### What is left

At 6497f13 the kernel has two fifths of the busy samples, the generator's included, and a third of that is sleeping and waking. At
a sixth of the rate and of the graph, 128 nodes still take about two cores, which at 500,000 a second are 4 of the 9.5. That is
the price of 30,000 letters a second on cold caches, and no function of ours has over 1.5% of it.

Three things might close the gap, and only the first is built: `--profile production` (7%); not sending along rows in a light
job's second exchange, which is a quarter of its letters but needs a measure to name a round's peers; and one plane of letters, at
the cost given above.
