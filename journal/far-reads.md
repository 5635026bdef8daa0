# Reading a large matching over a slow network

> Area: clients and operators. Status: current. Summary: reading a large matching over a slow network

## The problem

On 300 machines with a real round trip of 150 ms, `bench wide` gave no figures: fetching its 15M pairs outlasted the batch. A
stream asked 16 cells for a page of 2,048 pairs each, waited for all of them, sent the text, and began again. That is 32,768 pairs
in a round trip, and so 70 s, however fast the links are. A page took 96 KiB once decoded, which is why there were so few. Every
page was also asked of both twins, as a copy had only 20 ms to itself.

## Options

A stream's speed is what it may have asked for at once, divided by the round trip. So the question is what that costs, and who
pays when a client stops reading.

| option | why, or why not |
|---|---|
| Larger waves | The whole wave's text is in memory at once: 12 MB for 150 pages. |
| Cells push their pages, against credits | The same memory in flight, and a second protocol with its own failover. |
| Fetch ahead, and drop pages that the client has not taken in time | Each client that stops holds the gateway's memory for that time, so a few hundred hold it for minutes. |
| Fetch the whole matching to a file first | No retention problem, but 270 MB of disk for each reader. |
| **Fetch ahead, packed, into a bounded backlog that spills to disk** | Chosen, and the only one built (a60cba1). |

- A page stays packed, at 18 bytes a pair in place of 48, and counts against the gateway's memory only until it has arrived.
- Cells are asked for smaller pages when there are many, so that all are asked in the same round trip. That is what `changes` and
  subscribers gain.
- A page's second copy is asked after twice the time that pages have lately taken.
- The first 32 KiB are held back, so a small answer is whole or a plain 503, where it used to be cut off. The test of cut streams
  therefore has a long one now.

The gateway against scripted cells in `crates/node/gateway/tests/scripted.rs`, with a round trip of 150 ms on the simulated clock. That
has no limit on bandwidth or CPU, so these are floors. The tests there hold the same counts of round trips, at a million pairs.

| | cells | before (499b04a) | after |
|---|--:|--:|--:|
| 15M pairs, a gateway with a node of its own | 156 | 70.7 s | **8.4 s** |
| | 272 | 70.7 s | **8.9 s** |
| the same, a gateway that shares its node (8 MiB) | 156 | 188 s | 41.8 s |
| `changes` of 1,100 lines, a node of its own | 156 | 1.55 s | 0.16 s |
| | 272 | 2.62 s | 0.16 s |

A cell still gives one page in a round trip, so a far cluster of very few cells gains little.

On three real nodes with 820,000 pairs, 600 clients asked for them and read nothing. An honest reader right behind them had all
pairs in 2.1 s, and 5 s later in 0.2 s. The gateway's peak went from 39 to 40 MiB (one run, load average 115).

## Changes that lie in a large run

The table's one round trip for `changes` was against scripted cells. A real cell ended a page after looking at 8,192 versions, however few of them were wanted. Runs are merged as they grow, so
one batch's hundred changes can lie among all of a cell's 80,000 pairs, and then took ten round trips. A stream waits for its slowest cell, and the further a follower is behind, the more has been merged.
[With a delay of 150 ms](real-size.md), the benchmark's follower could fetch only 78% of the results.

A cell now lets other work run after those 8,192 versions, and goes on with the same page while that is under half full, up to 64 times. It looks at no more versions than before.
An index by batch would save the looking too, and would need a second copy of every change.

## A stream that outlives its batch

Holding back the view's horizon for a reader would make checkpoints depend on who reads. Asking the log to keep the batch would
let any reader make entries. But a view's runs never change, so a cell can simply hold on to the ones that it last served from: a
*pin* (`crates/node/worker/src/pins.rs`). It keeps two, each for 60 s after its last page, and only for whole matchings. A twin has
none, so a fault after the batch has expired still cuts the stream.

A client that read 600,000 pairs at 130 kB/s, while ten batches closed a second, was cut off after 109 s before. Now it had all of
them after 189 s, when the batch itself was 410. Such a client cannot go on with `changes` from there, so the benchmark now starts
to follow them before its workloads have heard of the pairs.
