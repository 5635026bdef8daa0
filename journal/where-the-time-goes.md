# Where the time goes at 2 billion edges

> Area: testing and measuring. Status: current. Summary: the main job at full size, phase by phase, beside the hardware's limit

**At best, a typical update takes three times the hardware's limit, and the slowest 1% five times.** Cells mostly wait for the slowest of their peers. One starved machine undoes the whole gain, and a stream just after the load misses its target.

The graph is `planted --weighted --uneven` with 2 billion edges, under 500,000 updates, 2,500 claims and 5,000 lookups a second. It ran on twelve virtual machines of 8 cores and 32 GiB, in three zones.
Their traffic passes through tunnels on their own cores, and their hosts withheld 2 to 47% of each one's CPU. Every column is one run. [priced-target.md](priced-target.md) has the runs with faults.

## Release 0.4.0

The stream is 90 s of 1e32623c, and the load is of 7345c974. [The method](large-runs.md#where-the-time-goes) has the commands.

| | the stream: all 1,123 jobs | its slowest 1% | the load: all 1,427 jobs |
|---|--:|--:|--:|
| **it took** | 161 ms, at the median update | 632 ms, at p99 | 706 s |
| **the limit** | 36 ms | 46 ms | 325 s |
| **single requests, typical and p99, ms** | | | |
| a write's receipt | 25 | 91 | not timed |
| a claim's answer | 181 | 613 | |
| a lookup | 33 | 158 | |
| **ms from a batch's close until half; 90%; all machines had finished, in the median job** | | | |
| the close is committed | 9 | 9 | 34 |
| the cells have the batch, and have ended the last job | 62; 85; 95 | 419; 480; 487 | 82; 183; 293 |
| step 1 | 73; 98; 108 | 442; 492; 496 | 134; 246; 369 |
| exchange 1 | 87; 111; 122 | 487; 533; 543 | 208; 300; 394 |
| step 2 | 106; 132; 147 | 502; 549; 555 | 310; 417; 537 |
| exchange 2 | 121; 146; 157 | 518; 565; 570 | 370; 458; 557 |
| step 3, and the view | 131; 158; 171 | 557; 624; 631 | 435; 546; 663 |
| the long tail, from 90% to the last | 13 | 7 | 117 |
| published, which needs only one replica of each cell | 102 | 488 | 516 |
| replicas of 72 that had not begun by then, and are left out | 33 | 25 | 11 |
| **the cells' time, up to the 90%** | | | |
| computing: the method's steps; applying updates | 29%; 2% | 6%; 1% | 36%; 3% |
| writing files: checkpoints; outboxes and views | 2%; 1% | **44%**; 13% | 1%; 1% |
| blocked on the disk or a lock, or stopped by the host | 4% | 3% | 4% |
| waiting for peers' messages | **44%** | 23% | **39%** |
| waiting for the batch | 11% | 3% | 5% |
| waiting for a core or a thread; for the node's event loop | 4%; 3% | 5%; 1% | 9%; 2% |
| **the machines' 96 cores, over the whole run** | | | |
| programs; the kernel; its network; idle on the disk; withheld; idle | 27; 11; 2; 1; 15; 40 | | 32; 12; 2; 1; 12; 36 |
| MB a second sent; written | 812; 532 | | 1,578; 887 |
| **why the last were last: the slowest cell's excess over the median cell, and the log's part** | | | |
| a slower machine: blocked or stopped; without a core or a thread | 26%; 19% | 8%; 20% | 13%; 21% |
| more work: steps and updates; checkpoints and views | 13%; 2% | 4%; **40%** | 17%; 2% |
| waiting for others: the log's two commits; the event loop | **31%**; 8% | 25%; 3% | **43%**; 4% |
| a fault | none | none | three machines were judged slow, and lost their cells |
| the machine that was last most often; its steps' CPU over the median's | 40% of jobs; 1.09 | 27%; 0.96 | 29%; 1.07 |

A cell does not send: its node's event loop does, which is in the machines' rows and in the peers' wait. The second replicas send to each other, so they trail together behind their slowest machine, and hold up no result.

**The stream's limit** is its chain of messages, with the least round trip of 3 ms and a sync of 1 ms. Reaching the leader takes 3 ms, the commits of the update and the close 8, reaching the cells 3,
two exchanges 3, the report and its commit 6, and reaching the reader 3. An update also waits for its batch, which closes at most every 20 ms. Applying the updates takes under 2 of the 96 cores, and the search for better pairs is counted as free.

**The load's limit** is the leader's link. It sends an edge to five followers, in about 13 bytes by our estimate, and no machine was seen to send over 400 MB a second. Applying the edges would take all cores about 25 s.

## How it got there

Each row is the calm stream, and one run on other machines or at another hour. So the rows show a direction, and not each change's own gain.

| | edges | freshness p50; p99, ms | ms of steps in a cell's job | proved |
|---|--:|--:|--:|--:|
| before, while disks filled and cells were moved about | 1.2B | 659; 2,377 | 130 | 0.962 |
| [smaller checkpoints](small-disks.md), and a fixed part of the effort that shrinks with the cell | 2B | 628; 3,343 | 195 | 0.965 |
| all of the effort shrinks, and [prices are finer](auction-refinement.md); five minutes after the load, while the pairs still improved | 2B | 545; 1,551 | 108 | 0.980 |
| the same once the graph had rested, with the two slowest machines replaced | 2B | 161; 632 | 44 | 0.992 |

- **A wrong guess: the disk.** We expected to find slow saves and dirty pages. Cells were blocked for 2 to 6% of their time.
- **The auction's effort fed on itself.** It grows with a job's updates, and a unit of it takes 135 µs in a cell of 55M edges, where it was sized for 10. With the wait for the slowest peer, each second of
  a job earned the next one 0.8 s. We first shrank only its fixed part, which gained nothing. Now all of it shrinks, down to a quarter at 48M edges a cell.
  In one process, with 24M edges, a quarter of the fixed part took 15 s to reach 0.99 of the optimum and not 7. The longest job of the first ten seconds fell from 140 to 81 ms.
- **Jobs without updates copied all prices in every step,** which took as long as the steps. A graph of 16M edges or more now does so only when it is about to rest.
- **Replicas that were behind** kept checkpoints off, and got their nodes taken for slow. [That has its own note](bugs/large-cells-chase-each-other.md).

## After the fixes of 0.4.0's bugs, and before the work on speed

This is afe359b5 with a new seed, on twelve other such machines. None was replaced or restarted. The load took about 650 s, in which the lead changed 14 times without a fault. The files took 56 bytes an edge in the calm.
The limits are the same. Each column is one run of 60 s, in which every answer was correct.

| | 40 s after the load: all 516 jobs | its slowest 1% | after a minute's rest: all 501 jobs | its slowest 1% |
|---|--:|--:|--:|--:|
| **it took, ms** | 208 | 1,316 | 204 | 573 |
| **the limit** | 36 | 46 | 36 | 46 |
| a receipt; a claim; a lookup | 24; 236; 29 | 311; 1,620; 2,045 | 24; 230; 30 | 85; 545; 126 |
| **ms from the close until half; 90%; all machines** | | | | |
| have the batch, and have ended the last job | 27; 42; 61 | 382; 574; 638 | 23; 40; 68 | 303; 341; 366 |
| step 1 | 40; 56; 76 | 395; 583; 660 | 35; 54; 88 | 313; 358; 383 |
| exchange 1 | 59; 72; 91 | 582; 615; 665 | 55; 71; 96 | 355; 371; 389 |
| step 2 | 87; 103; 125 | 609; 659; 734 | 83; 103; 137 | 373; 412; 425 |
| exchange 2 | 104; 118; 137 | 631; 661; 745 | 102; 117; 143 | 385; 420; 426 |
| step 3, and the view | 122; 140; 164 | 650; 682; 773 | 118; 137; 174 | 398; 436; 449 |
| published | 118 | 658 | 117 | 403 |
| **the cells' time, up to the 90%** | | | | |
| the method's steps; applying updates | 39%; 1% | 39%; 0% | 36%; 2% | 14%; 1% |
| checkpoints; outboxes and views; blocked | 2%; 2%; 1% | 12%; 0%; 2% | 2%; 2%; 3% | **44%**; 1%; 2% |
| waiting for peers; the batch; a core, a thread or the loop | **44%**; 4%; 6% | 40%; 0%; 6% | **44%**; 5%; 7% | 32%; 0%; 6% |
| of 96 cores: programs; kernel and network; withheld; idle | 33; 14; 7; 41 | | 28; 14; 11; 42 | |
| MB a second sent; written | 1,393; 778 | | 1,114; 593 | |
| **why the last were last** | | | | |
| a slower machine: blocked, or without a core or a thread | 20% | 17% | 26% | 31% |
| more work: steps and updates; checkpoints and views | 17%; 28% | 50%; 13% | 22%; 14% | 7%; 12% |
| waiting for others: the log's commits; the event loop | 29%; 6% | 19%; 1% | 32%; 5% | 44%; 5% |

A job's steps took about 45 ms of CPU in each cell, and applying its updates 1.5. A checkpoint took 150 to 700 ms of CPU, nearly all of it to encode the edges.
In a third run the leader was killed for 20 s. That gave a gap of 842 ms. The run's p99 of 1,243 ms came from two later stalls, while the returned node's cells were rebuilt: each had loaded a checkpoint for 5 s, was overtaken by the next, and loaded again.

## After the work on speed

This is 2a20347b, with [sliced saves](saving-in-slices.md), [channels](channels.md), [racing replicas](first-replica.md), [shorter jobs](auction-short-jobs.md) and [quicker elections](quick-elections.md). Those notes have each change's own gain.
It had a new seed and twelve other machines. **They were worse ones:** the hosts withheld 35 to 64% of the CPU of three, which lost their cells during the load. That took 762 s.
So these runs are no fair pair with the last, and all five are listed in their order. Every answer was correct.

| | freshness p50; p99, ms | longest gap, ms | least of the optimum |
|---|--:|--:|--:|
| 40 s after the load, with the cells on nine machines | 274; **2,883** | 712 | 0.987 |
| after a minute's rest. The nine disks were half full, and [inserts waited for a checkpoint](bugs/inserts-wait-for-a-long-checkpoint.md) | 276; **14,249** | 504 | 0.995 |
| with the three nodes restarted, one of which still lacked 63% of its CPU | 333; **715** | 665 | 0.996 |
| with that machine replaced | 108; **218** | 163 | 0.997 |
| the same, and the leader is killed for 20 s | 206; 684 | 500 | 0.997 |

The table is of the fourth run.

| | all 1,127 jobs | their slowest 1% |
|---|--:|--:|
| **it took; the limit, ms** | 108; 36 | 218; 46 |
| a receipt; a claim; a lookup | 21; 143; 26 | 58; 267; 81 |
| **ms from the close until half; 90%; all machines** | | |
| have the batch, and have ended the last job | 12; 56; 59 | 47; 120; 133 |
| step 1 | 18; 63; 68 | 60; 131; 148 |
| exchange 1 | 27; 74; 79 | 75; 147; 171 |
| step 2 | 37; 85; 94 | 113; 170; 185 |
| exchange 2 | 46; 94; 101 | 124; 180; 215 |
| step 3, and the view | 52; 101; 110 | 137; 201; 229 |
| published | 63 | 148 |
| **the cells' time, up to the 90%** | | |
| the method's steps; applying updates | 29%; 2% | 28%; 1% |
| checkpoints; outboxes and views; blocked | 0%; 1%; 5% | 0%; 1%; 7% |
| waiting for peers; the batch; a core, a thread or the loop | **46%**; 8%; 9% | **50%**; 1%; 10% |
| of 96 cores: programs; kernel and network; withheld; idle | 26; 15; 11; 42 | |
| MB a second sent; written | 710; 501 | |
| **why the last were last** | | |
| a slower machine: blocked, or without a core or a thread | **45%** | **44%** |
| more work: steps and updates; checkpoints and views | 12%; 1% | 11%; 1% |
| waiting for others: the log's commits; the event loop | 34%; 8% | 40%; 4% |

A checkpoint stopped the median cell for 2 to 3 ms in every run, against 216 to 303 before. A job's steps took 13 ms here, but also 14 in the old program's last run, when its pairs were as near the best.

## On separate small machines

Each node had 64 MiB and a machine of one core, and the log's nodes two. Messages were held for 150 ms. Each row is one run of 2a20347b, with every answer correct.

| | nodes | freshness p50; p99, ms | longest gap, ms | proved, least |
|---|--:|--:|--:|--:|
| `wide`, 50M edges, whose hub leaves | 400 | 775; 1,083 | 493 | 0.977 |
| `planted --degree 25`, 50M edges, with 400,000 pairs deleted every 5 s | 128 | 1,013; **1,865** | 670 | 0.813 |

So the hub's row is within its 1.5 s once nodes have cores of their own. **We had guessed the same of the storms, and were wrong:** they take as long as on one machine. The limit of both is 750 ms.

## What stands in the way

| | the measurement | what it would take |
|---|---|---|
| Results go at the pace of a starved machine that keeps its cells. | With one machine at 37% of its CPU, the median result came 200 ms after its close, and 63 without it. | Letting its replicas leap from checkpoint to checkpoint. How much of this is [the new pacing](trailing-replicas.md) was not measured. |
| Every exchange waits for the slowest peer. | 46% of the cells' time, with 42 cores idle. [A replay of the logs](first-replica.md#what-it-could-gain) says that the choice of replica can gain a sixth at most. | Fewer bytes in the auction's broadcasts, or steps that begin before all messages are in. |
| The auction's effort grows with a job's updates. | Soon after the load, steps take 42 ms a job and applying the updates 2. That is as before. | A cap by time, which the log would have to decide. The pairs would improve more slowly. |
| A stream's first seconds wait for the jobs before it. | After the load, receipts took up to 3.4 s, and the backlog lasted 8 s. | The same cap, for a load's last jobs. |
| A storm holds the stream up. | On separate machines, updates in a storm's second took up to 2 s, and others about 1.1. No gap passed 0.7 s. | Not known. The gateways and the relays, with one core each, were not profiled. |
