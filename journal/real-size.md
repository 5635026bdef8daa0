# The brief at its real size, with the auction

**With 2 billion edges on 600 nodes, a calm of five minutes met its targets, and so did the loss of a zone. The load, the memory and a takeover missed theirs.
The delay was measured only at a quarter of the size, where pair wait missed.** [earlier-figures.md](earlier-figures.md#at-2-billion-edges-with-the-auction) has every row.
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
   A dozen machines rehearse its scripts first.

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

At the real size that rule begins too soon. Increments took 0.7 to 1.1 MB, but each of the four chains that we looked at also had a stretch of 6 MB each.
A chain that starts from such a stretch seems to reach the limit of 2.5 just before its own lap would shorten it. A limit of 3 is the next thing to try.

### A copy on a worker that has room

A stand-in spends over 2 s fetching a chain. So b24398b5 kept one copy of each checkpoint on a worker without a cell of the matching, and chose that one first.
**It gained nothing, and was taken back.** Those workers run betweenness, whose reservation leaves no room for a cell. The leader spent 1.2 s moving a cell of betweenness off another worker, which then fetched the chain.

## The misses

| miss | the limit | what was seen |
|---|---|---|
| load: 524 s for 200 | An edge takes 11 bytes of log, as ids are random. The leader sent 180 MB a second, four times what it saved. At that speed, sending each byte just twice would take 240 s. | The rate was about 4M edges a second. The median worker's machine was 78% idle. The leader's used two cores, three quarters of that in the kernel. It also read 47 MB a second from its disk, for a follower that was always behind. |
| a tenth cut off: 9.5 s for 2 | Noticing takes 0.8 s, reading a chain 0.7 and the replay 0.6, even with no fetch. No machine of the second rehearsal received over 130 MB a second. | The cut took 7 s to reach all machines, and took the leader too. The two stand-ins that counted were named about 3.5 s into the gap. The slower fetched 359 MB in 3.8 s, and read it in 1.2 s. Only a third replica would hide this, and that needs more machines. |
| memory: 182 MiB for 130 | By arithmetic, a cell's 2.5M vertices take 29 bytes each and its 7.8M edges 8, which is 128 MiB before any buffer or code. | The median worker had 161 MiB in the calm, and a peak of 176. Nothing was tried: it takes smaller records or more cells. |
| pair wait with the delay: 4.3 s for 2 | A result is 1.15 s old at worst, and each further job adds 0.48 s. So 2 s allows one job more. | The median load needs one or two more, and the slowest in a hundred about seven. |
| checkpoints: under 2 MB a second for 0.7 | The stripes alone take 0.7 MB in each checkpoint, at the longest period. | A worker wrote 3.9 MB a second in all, for two cells' checkpoints, its views and its outbox. Release 0.1.0 wrote 7 for each cell. No worker had over 770 open files. |

In the calm, a worker's machine was about 40% busy. In one profile the tunnel took 16% of the core, the program 11%, and the kernel and libc on its behalf 7%.
No function of the program had over 1.4%. The leader's process took 0.6 cores, for 657 messages a batch to 70 peers.

That pair wait may be the benchmark's own. In the study, `planted` with 6M edges on 8×8 cells has no load that needs a fourth result. But the benchmark's follower skips to the
newest result once it is 2 s behind, which a real delay makes likely, and a wait ends only at a result that was fetched. That would add the missing 2 s. It is not confirmed.

## What went wrong in the run

- **600 machines were refused**, and 500 was the most to be had. So 103 machines of two cores ran two workers each.
- **The leader's disk was filling**, which was [a bug](bugs/slow-follower-fills-the-leaders-disk.md). We paused the slow follower four times during the load to empty it. We had also paused that node once
  at the start, when it led, so that a faster one took over.
- **The benchmark ran out of open files in the trial with faults.** It had 20,000, half of them for readers, and each claim that waits takes one. It had not ended 100 s after its time, and we stopped it.
  **So no answer of that trial was checked.** Its gaps are from a separate reader. The benchmark should cap its claims in flight.
- That left a graph which no later trial could take up. A script then sent updates and a storm under the delay, but we failed to fetch its record, and with it the report of the routes and the gaps after one machine lost power.
- The last three seconds of the calm had a freshness of up to 1.9 s, and the checker then waited 36 s for the cluster to be healthy. We cannot explain either.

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

The log's peers are four times those of [an earlier run](thousand-nodes.md#counting-against-n), and no longer like √N. We did not find out who calls. The leader of the 600 nodes, which were not starved, had 70.

By arithmetic from these runs, at 1,000 machines and 10 billion edges:

1. **Memory gives out first.** Each of 441 cells would have 23M edges and 9M vertices, or about 450 MiB. Nodes need 768 MiB.
2. **Then the leader's link.** The load would take 40 minutes, and 2.5M updates a second would be 60% of the most that it saved.
3. **Then takeovers.** A chain of 700 MB takes 8 s to fetch and read, and a random tenth takes both replicas of four cells.

The workers' messages do not give out: a cell has 40 peers, for 30 now.
