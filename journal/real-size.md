# The brief at its real size, with the auction

> Area: speed and scale. Status: current. Summary: 2 billion edges on 600 nodes with the auction: the rehearsals, the misses, and what gives out next

**With 2 billion edges on 600 nodes, no check found a wrong answer, with faults or without. The calm, the storms, and the loss of a machine or a zone met their targets.
The load, the memory, a takeover, and freshness and pair wait under the delay missed theirs.** There were two runs, and [earlier-figures.md](earlier-figures.md#the-run-of-2-billion-edges-on-497-machines) has every row of the later.
Each figure here is from one run, on virtual machines whose traffic passes through tunnels on their own cores. Some lost half their CPU to their hosts.

## The questions

1. Are the late results of [the first run](scale.md#two-billion-edges) due to checkpoints, and are they gone with [increments](increments.md)?
   One machine cannot tell: there a copy crosses no link, and has other cores to run on. This needs 3×3 cells of the real size, each replica on a
   machine of its own with one core and 256 MiB.
2. What limits the load and a job when a cell has many peers and the log many relays, and does a takeover then take 2 s? A 3×3 grid has four peers,
   and five times the pairs in a cell. This needs 8×8 cells of the real size, a quarter of the whole.
3. What gives out first at 1,000 machines? A thousand processes fill 32 cores long before the stand-in's rate, so this needs a dozen larger machines.
4. With the auction's searches rationed, and no whole checkpoints in a calm, is the program fit for the real size? This is the first rehearsal again.
5. Does the whole brief meet its targets on 600 machines? No smaller cluster has its log's load, its 30 peers for a cell, or the slowest of 256 cells in every round.
6. That run gave no figures for a real delay. What do the delay, a storm and the hub's leaving cost with many peers? This is the second rehearsal's cluster again.
7. At the real size, what does the delay cost, and is every answer right while machines are lost? Only that size has the slowest of 256 cells in every round, and a tenth that takes both replicas of some.
   A cluster of 33 machines rehearsed its scripts.

## The rehearsals

Each replica had a machine of one core, under a limit of 256 MiB. The 3×3 grid had `planted --edges 70M --degree 18 --rate 17600`, and the 8×8 `--edges 500M --degree 50 --rate 125k`.

| | 3×3: 0.1.0 | 3×3: the auction of 35702577 | 8×8: the same, and both changes below | 3×3: 4b98bc3a, rationed | 8×8: 140ffa6b |
|---|--:|--:|--:|--:|--:|
| load, s | 50 | 42 | 175, with five log nodes | 38 | 86, with three |
| the first minute or so: freshness p50; p99, ms | 131; 677 | 192; 701 | 242; 675 | 63; 397 | |
| with the delay: freshness; pair wait p99, s | | 1.23; 4.1 | | about 1.1; not apart | 1.17; 4.3 |
| both replicas cut off: gap, s | | 4.1 | 5.5 | 6.8 | |
| the leader's zone without power: gap, s | | 0.81 | 0.78 | | |

### The first run's tail was not due to checkpoints alone

Release 0.1.0 writes whole checkpoints every 26 s. Here they raised the worst freshness of a second from about 230 ms to between 290 and 370, and never to 2.7 s.
That was with copies of 100 MB a second, and files that overflowed the page cache. So neither suspect is enough by itself.
The first run had two nodes on each core, which was 58% busy already, and a copy takes half a core at each end. We take that for the cause, and did not repeat it.

### Increments had a tail of their own

In a calm of 40 s, half of the gaps over 170 ms came in the job after a checkpoint, and the longest were 350 ms. A cell whose chain had grown to three times its size was saved whole,
by both replicas at once. Among 256 cells some would always be due. Since 157ddd61 a large cell saves a sixteenth of its stripes at a time instead.
With that, 64 cells had no gap over 160 ms in 18 calm seconds. We have no run of the same grid without it.

At the real size, increments took 0.7 to 1.1 MB, but each of the four chains that we looked at also had a stretch of 6 MB each.
We guessed that such a chain reaches the limit of 2.5 just before its own lap would shorten it, and raised the limit to 3. **That gained nothing that we could measure.**
A worker wrote 3.8 MB a second in the calm, for 3.9 before. In the last 37 s of the later run, soon after a fault, the median increment took 1.3 MB, and a tenth still took over 6.

### A copy on a worker that has room

A stand-in spends over 2 s fetching a chain. So b24398b5 kept one copy of each checkpoint on a worker without a cell of the matching, and chose that one first.
**It gained nothing, and was taken back.** Those workers run betweenness, whose reservation leaves no room for a cell. The leader spent 1.2 s moving a cell of betweenness off another worker, which then fetched the chain.

## Between the two runs

The rehearsal had 3×4 cells, five log nodes, and `planted --edges 70M --degree 50 --rate 17600`. Each program ran once, the old one first.

### Pair wait was a follower's lag

The 4.3 s were not the matching's. A wait ends only at a result that the benchmark has fetched, and it skips results once it is 2 s behind. It fell behind because
[a cell sent a few changes in many pages](far-reads.md#changes-that-lie-in-a-large-run), which would hold up any client that follows `changes`. That is mended. The benchmark also fetches four results at once now, and says how many it skipped.

| with a real delay of 150 ms | 753aaae5 | with both changes |
|---|--:|--:|
| a plain follower's lag, p99, which only the cells' change affects | 8.1 s | 0.18 s |
| pair wait p99 | 5.06 s | 1.96 s |

### The load

Relays read from followers already. The leader's work is to send every byte to four of them.

| tried | by itself | |
|---|---|---|
| **Sifting eight records at once**, where they are edges of one load. A follower reads the whole log for each relay, which took half of its main thread. | 6.7 to 2.1 ns a record, and within 0.1 ns on records without such runs. The best of 60 timings each. | kept |
| A buffer of 18 MiB in place of 6 on a large node that has only the log, and so three times the window to each follower | A flood of deletes got 4.5, 4.7 and 4.3M a second before, and 4.7, 4.7 and 6.5M after, with the sifting and another leader. **With links of 100 Mbit/s it got 0.10M for 0.22, and the leader lost the lead.** | taken back |
| Three log nodes | It would halve the leader's bytes. But a random tenth takes two of three in one case in 36, and three of five in one in 117. | not run |

On those slow links, with either buffer, `/v1/status` lacked the leader's figures for most of the flood.

### The takeover's fetch

A stand-in fetched 118 MB in 1.6 s. At 69 MB a second its only core was two thirds busy, four fifths of that in the kernel. So fetching from several holders could save at most a third, and reading while
fetching would use the same idle third. Two holders' chains also need not have the same bytes. Neither was built.

### The benchmark

Claims in flight are capped by the open files that the readers leave. Each of a crowd of readers keeps one connection, where it had opened up to three during a fault.
With 10,000 readers, a zone lost and both replicas cut off, we counted at most 15,934 files of 20,000. With `--trail`, a run mends what a killed one has left. The later run did not need that.

## The two runs

| | 140ffa6b | 89d7e3d7 |
|---|--:|--:|
| load, s | 524 | 317 |
| calm: freshness; pair wait p99, s | 0.29; 0.36 | 0.18; 0.30 |
| with the delay: the same | not run | 1.57; 2.25 |
| the leader's zone without power: gap, s | 0.75 | 0.73 |
| the same tenth cut off: gap, s | 9.5 | 4.2 |
| a worker's peak memory: median; most, MiB | 176; 182 | 177; 187 |

They had different machines, and many commits lie between them. So no difference can be put down to one change.
Gaps are the longer of two readers' figures: in the later run, the benchmark itself saw 0.48 s for the zone and 3.0 for the tenth.

## The misses

All figures are of the later run.

| miss | the limit | what was seen |
|---|---|---|
| load: 317 s for 200 | An edge takes 11 bytes of log, as ids are random. So in 200 s the leader must send 440 MB a second to its four followers. In the rehearsal we saw one send 360. | It sent 273, took in 90 and saved 71. Its machine used 2.2 of four cores, 70% of that in the kernel, and its main thread three quarters of one. It read 84 MB a second from its disk for followers that were behind. The median worker's machine was 74% idle. Followers would have to pass entries on to each other. |
| a tenth cut off: 4.2 s for 2 | Noticing takes 0.8 s, reading a chain 0.4 and the replay 0.2. That leaves 0.6 s for a fetch, or 85 MB. | The cut took the leader too. The stand-in was started 1.7 s into the gap, fetched 275 MB in 2.0 s, and read it in 0.4. Only a third replica would hide this, and that needs more machines. |
| freshness with the delay: 1.57 s for 1.2 | An update waits up to one job of 0.45 s, and then makes four delayed hops: 1.05 s. | Updates of the first three seconds took up to 2.0 s. That is when the 10,000 readers connect, and the calm's first second was its worst too. We did not find out whether the clients or the gateways were slow. Of the other 58 seconds, the worst update took 1.12 to 1.28 s. The next trial, with storms, had a p99 of 1.22. |
| pair wait with the delay: 2.25 s for 2 | A load that needs two more jobs waits up to 1.95 s if work takes no time. With jobs of 0.48 s and results up to 1.15 s old, that is 2.11. | No result was skipped, and the median was 1.41 s. The next trial had 2.15 s for new loads and 2.27 for freed ones. It takes a job fewer, not faster ones: the median worker's machine was 18% busy. |
| memory: 187 MiB for 130 | By arithmetic, a cell's 2.5M vertices take 29 bytes each and its 7.8M edges 8, which is 128 MiB before any buffer or code. | The median worker had 161 MiB in the calm, and a peak of 177. None passed 181 before the faults, and none was killed. Nothing was tried: it takes smaller records or more cells. |
| checkpoints: under 2 MB a second for 0.7 | The stripes alone take 0.7 MB in each checkpoint, at the longest period. | A worker wrote 3.8 MB a second in all, for two cells' checkpoints, its views and its outbox. Release 0.1.0 wrote 7 for each cell. No worker had over 700 open files. |

In the calm, the median worker's machine was 35% busy. In one profile the program took 13% of the core, the tunnel 10%, and the kernel on the program's behalf 3%.
Its busiest function, `cover_edges`, had 2.7%. The leader's process took 0.6 cores, for 622 messages a batch to 70 peers.

Two more things were slow, and have no target:

- For the last trial we dropped `routes` and created it again. It then began as one cell and grew by moves, so its load took 140 s, where the first had taken 26.
  Meanwhile its results were up to 76 s old and 30.2 s apart, and the cluster was mostly not healthy.
- While a third of the gateways were down or cut off, the slowest lookup took 20 s. Each reader of a crowd tries a random gateway for 2 s, so that may be its bad luck alone.

## What went wrong in the earlier run

- **600 machines were refused**, and 500 was the most to be had, for the later run too. So 103 machines of two cores ran two workers each.
- **The leader's disk was filling**, which was [a bug](bugs/slow-follower-fills-the-leaders-disk.md). We paused the slow follower four times during the load to empty it. We had also paused that node once
  at the start, when it led, so that a faster one took over.
- **The benchmark ran out of open files in the trial with faults.** It had 20,000, half of them for readers, and each claim that waits takes one. It had not ended 100 s after its time, and we stopped it.
  **So no answer of that trial was checked.** Its gaps are from a separate reader.
- That left a graph which no later trial could take up. A script then sent updates and a storm under the delay, but we failed to fetch its record, and with it the report of the routes and the gaps after one machine lost power.
- The last three seconds of the calm had a freshness of up to 1.9 s, and the checker then waited 36 s for the cluster to be healthy.
  The nodes' records explain the wait. As the stream ended, one replica fell behind, on a machine that lost a quarter of its only core to its host. It replayed for 35 s with the rest, was overtaken by a checkpoint, and
  started again from that. It had caught up 10 s later. The late results are not explained. Neither came again in the later run.

In the rehearsals the outside checker failed three times, each by our own doing. Twice another benchmark wrote the routes, which `--without-routes` now allows for.
Once the next trial began to write a second before the read that was blamed.

## A thousand nodes, and 10 billion edges

`dense --edges 50M --rate 500k` ran for 45 s on 1,000 processes of 64 MiB, with the program of the first 8×8 rehearsal. The 978 workers shared twelve machines of eight cores, of which the worst lost half to its host.
All answers were correct. Freshness was 1.05 s at the median and 4.1 s at p99, and the median result had 0.93 of its bound. The cap was not enforced, and no node passed 49 MiB.

| at about one result a second | peers | messages a second | MB a second out; in | CPU |
|---|--:|--:|--:|--:|
| the leader | 598 | 4,775 | 26; 8 | 46% |
| a follower | 412 to 436 | 1,275 at most | 6; 8 | 31% at most |
| the median worker | 100 | 375 | 1.7; 1.3 | 3% |
| the most of any worker | 230 | 1,141 | 3.2; 5.9 | 9% |

The log's peers are four times those of [an earlier run](thousand-nodes.md#counting-against-n), and no longer like √N. The leader of the 600 nodes, which were not starved, had 70.
Starvation does this. A node passes over an aggregator of heartbeats that takes 0.6 s to answer, and the next in its group then calls the leader too. On 256 local nodes, 44 called the leader while a twelfth of the workers
were paused for 0.7 s of each second, and 107 while a third were, by turns. Nearly all the further callers were those next in line. A caller that waits 0.3 s asks every log node who leads, which would explain the followers' peers.

By arithmetic from these runs, at 1,000 machines and 10 billion edges:

1. **Memory gives out first.** Each of 441 cells would have 23M edges and 9M vertices, or about 450 MiB. Nodes need 768 MiB.
2. **Then the leader's link.** The load would take 26 minutes, and 2.5M updates a second would be 40% of the most that it saved.
3. **Then takeovers.** A chain of 700 MB takes 6 to 10 s to fetch and read, and a random tenth takes both replicas of four cells.

The workers' messages do not give out: a cell has 40 peers, for 30 now.
