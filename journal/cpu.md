# CPU for a million updates

**Problem.** The target is 8 CPU-s a million on `dense`, with 128 nodes and 500,000 updates a second. At 499b04a it took 16 on one 32-core virtual machine (AMD EPYC, on a
shared host) and 9 to 11 on another. Freshness had room to spare: a p99 of about 150 ms, against 500. We took most of the cost to be per batch, and so to be had for freshness.

## Where it goes

`perf record -a` during the stream, on the first machine, by symbol. The matching includes the standard library's iterators that it has inlined, so that share is rough.

| share of the nodes' samples | batches of 100 ms | of 250 ms |
|---|--:|--:|
| the matching: searches, and applying updates | about 47% | about 57% |
| the kernel: TCP and wake-ups | 32% | 24% |
| the C library: copies and allocation | 8.5% | 8% |
| the event loop, the mail, the log and the gateways | about 12% | about 10% |

**The guess was wrong.** Half is the matching, most of which follows the updates and waits for memory, and twins do all of it twice. In the rest no function of ours has 1%.

## Longer batches

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 8s --quality-samples 1

499b04a with the constant changed, on the first machine, in the order 100, 250, 175, 325 (seed 1), 100, 250 (seed 2). The host withheld the CPUs for 17 to 89 s a run.

| least pause, ms | CPU-s a million | freshness p50, ms | p99, ms | quality | churn a result |
|--:|---|---|---|---|---|
| **100** | 16.7, 15.1 | 90, 87 | 307, 149 | 0.993, 0.986 | 0.08%, 0.08% |
| 175 | 12.2 | 138 | 260 | 0.991 | 0.14% |
| 250 | 11.7, 16.3 | 178, 205 | 331, 503 | 0.988, 0.984 | 0.22%, 0.28% |
| 325 | 13.4 | 242 | 509 | 0.988 | 0.33% |

The curve flattens near 12, long before 8, and freshness reaches its own target first. So no pause meets both on that machine. The default stays at 100 ms, as freshness is
the number that matters most, and an operator who would rather have the CPU can say `--batch-pause 200ms` (159bae9).

## Measuring on a busy machine

Whole runs differ by a fifth, which hides any one of the gains below. But twins do the very same work at the same moment, and sit on neighbouring nodes. So we gave a change to the
even or the odd nodes alone, with a patch that is not kept, and compared the two halves' CPU over 15 s of

    roundhouse bench dense --edges 16M --nodes 35 --rate 160k --settle 15s --duration 19s --quality-samples 0

whose cells are as large as at full size. The load average was 110 to 135. With no change the odd half takes 1.08 to 1.09 times the even (two runs).

| change | odd over even, when the even have it | when the odd have it | saves | |
|---|--:|--:|--:|---|
| the heap in huge pages | 1.25 | 0.86 (a first form, 36 nodes) | 13% or more | **kept** (99f804f) |
| fat LTO, one codegen unit | 1.16 | 1.00 | 7% | **kept**, as a profile |
| thin LTO, one codegen unit | 1.11 | 1.06 | 2% | |
| prefetching the neighbours' states and prices | 1.08 | 1.07 | under 1% | |
| Reno in place of the machine's BBR | 1.10 | | 1% | |

**Huge pages** were the surprise. A hundred processes take turns on each core, so every step begins by walking page tables, twice over in a virtual machine. But a huge page is resident
as a whole, and handing back one free page splits it. Asking for them from the start would let the kernel fill every hole, up to the cap and beyond. So a node collapses its heap only while
at most 4 MiB of it is free and it is 24 MiB below its cap, and otherwise trims as before. At first a refusal stood for a minute, and a quarter of the nodes went without: a call fails now and then,
probably when the heap shrinks under it. It needs Linux 6.1. They were suspected of a peak of 62 MiB, which had [another cause](between-nodes.md#resident-memory-and-the-allocator).

**LTO** was first part of the release profile (d900e9a). But its last minutes are on one core: a rebuild after a small change took 4 minutes
instead of about half of one, and a newcomer's first command waits for that too. So it is now `cargo build --profile production`.

## Another design: one plane of letters

Each twin sends twelve letters a round. If only the first did, and passed each round's inbox to the second in one message, 26 messages would become 14. Commit 9716478 tries that in every
other ten jobs, with no care for failures, and has each cell print its node's CPU; the next commit removes it.

    ROUNDHOUSE_TRIAL=1 roundhouse bench dense --edges 20M --nodes 128 --rate 250k --settle 10s --duration 35s --quality-samples 0 --keep

| CPU of the cells' nodes, ms a job (load average 150) | least | median | most |
|---|--:|--:|--:|
| two planes, 12 stretches | 269 | 292 | 356 |
| one plane, 13 stretches | 160 | 250 | 338 |

That is 14% at best, as the bytes and all the computing are the same. For it, the second twin could no longer go on at once: it would have to notice that it is not fed, ask for a round's letters,
and have its peers send it the next. It cannot tell a paused twin from a long round, so every storm and load would set that off too. We kept the two planes, and failures that cost nothing.

## Where that leaves it

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 10s --quality-samples 1

One run each at about f72298a, which has no LTO, on the second machine while it also compiled (load average 24 to 40). The matching's searches had changed too since 499b04a.

| | CPU-s a million | freshness p50 / p99, ms | quality |
|---|--:|--:|--:|
| 50M edges | 9.6 | 92 / 183 | 0.990 |
| 5M edges | 7.6 | 75 / 130 | 0.988 |

**The target of 8 is missed**, and that of twice a tenth is met. The first machine was not measured again; by the shares above it should now take about 13.
What would reach 8 there is not to compute everything twice, or to search less. The first costs [the failures that cost nothing](twins.md), and the second quality.
