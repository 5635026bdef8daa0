# What showed only on real machines

> Area: speed and scale. Status: current, with older figures. Summary: what showed only on real machines

[earlier-figures.md](earlier-figures.md#on-real-machines) has the runs. Each figure here is from one of them.

## Judging a run at full size

**Problem.** The outside checker must know every write, and so must the benchmark, so they could not load one cluster together.

| option | |
|---|---|
| each ignores the other's vertices | the digests are of the whole graph, so each would have to trust the other's |
| the checker as a proxy | it would add to the freshness that is being measured |
| **the checker only reads, and is handed the benchmark's writes and receipts** | it replays them with its own reference: 137 s and 5 GiB for 57M updates |

It trusts the benchmark to tell what it sent. Its own writers, which hang up and repeat themselves, run in other trials.

## A real delay is not `--round-delay`

The flag holds a message for 150 ms, but tells the node so, and leaves the log alone. With a real delay the same commit had a freshness
p99 of 3.4 s instead of 2.2, and loaded at 520,000 updates a second, so that a backlog would never have drained.

| found | change | p99, s | load, s |
|---|---|--:|--:|
| | | 3.44 | 96 |
| a cell asked again for nearly every letter, as its patience was 150 ms | it learns the round trip ([far-letters](far-letters.md)) | 2.80 | 96 |
| a relay asked the log for one piece in each round trip | several calls wait at once ([log-feed](log-feed.md)); also four exchanges, and 100 machines instead of 30 | 2.05 | 50 |

We first blamed the slow load on pages that cells dropped and fetched again. The arithmetic said otherwise: it was 220 kB a relay
in each round trip.

## Betweenness and the matching on one core

With four nodes on a core, a round waited for whichever machine was also in a step of betweenness: freshness p99 was 1.4 s. With
those steps at nice 10 it was 0.45 s, in a commit with other gains too, but betweenness starved, with gaps of up to 67 s. In a
second run they were 19 to 26 s. The steps now run at nice 5, and a refresh is half the work, which we have not tried on so few
machines. With a core for each node there is no such trade: 6 s.

## Both twins at once

One fault costs nothing that shows, and two can. On 30 machines, one paused while another, which held the twins of the same three
cells, was still replaying after its own failure: a gap of 3.1 s. On 100, a random tenth held both twins of a cell, whose
replacement had to replay from the checkpoint: 9.3 s, during most of which writes were held back too. On 300, with smaller cells,
a tenth cost 2.7 s. With a tenth of 600 machines gone that is to be expected for three cells. A third copy would hide it, for half
as much memory and CPU again, so we left it.

After that run's power loss, two copies that shared their cores with other nodes took about a minute to catch up. A replay gains
only by the speed that it has to spare.

## A thousand nodes on a hundred cores

Freshness p99 was 4.2 s, with a result every 1.6 s. The busiest worker sent 960 messages a batch, and ten workers shared a core,
on which a message also passes through a tunnel. We did not profile it, but that allows 170 µs for each. More nodes than cores is
a way to test, and a poor way to run.

## Loading routes

Between two runs, loading `roads` went from 15 s to 60, and to 145 with the delay. An insert's reservation had grown, so that
writes waited for a job every 280,000 edges. 62e31a8 takes that back: on 300 machines it loaded in 8 s, and in 27 with the delay.

## A large matching is slow to read over a slow network

On 300 machines with the delay, `wide` gave no figures. The benchmark first fetches the whole matching, some 15M pairs, and then
the changes since. By then that batch had expired, as it may after 60 s. The fetch was bound by round trips from the gateway to
the cells: [far-reads](far-reads.md) has the cure. With it the same run had a freshness p99 of 1.88 s.

## A machine that reaches only some of its peers

In the run of `wide` with faults on 300 machines, the network under us lost links of its own accord: five machines could each not
reach a few others. They still reached their deputies, so the leader saw them as alive, and left them their cells. Three of those
copies lacked letters for the whole run. Their twins carried the rounds, and the status named all three, but the cluster was
unhealthy for 150 s and the log grew to 1.3 GB before a checkpoint became stable. Then they began afresh from that checkpoint.

The gap of 9.6 s came when a tenth of the machines were cut off, and some cells had no current copy left, as under "Both twins at
once". We had first taken the stuck copies for a bug in replay, until their machines turned out to be the ones with missing links.
[That has since been mended](cut-links.md).

## Ten nodes to a core

`wide` needs some 300 nodes of 64 MiB. On 30 machines they could not keep up with even 200,000 updates a second: a job took 2 to
3 s, and a copy that had fallen behind stayed behind until the stream ended. [catching-up](catching-up.md) came of that.

## A new cluster needs a new id

We emptied all 300 machines for a second run, over three seconds, and kept the configuration. Workers that came up first learned
the old cluster's board from those that had yet to stop, and waited for its checkpoint for good. It never claimed to be healthy.
Losing every disk of the log is beyond the promises, but the status now names nodes whose board is later than the leader's, which
only another log can have made, and says what to do.

## The benchmark's own memory

The first run at the real density was lost: checking it took over 32 GiB. It now replays the graph in shares, and
`--quality-samples 0` leaves out the exact solve.

## Rehearsing the real size

Before the real size we ran all its trials briefly, on 30 one-core virtual machines in three zones, with 100M edges of `planted`, so that
a cell had about as many edges. That was at 0b90af0, before the matching was tuned. All answers were correct, and it found three things.

**A large graph moved to a smaller grid.** When `routes` was dropped and created again, `compat` went from 3×5 cells to 3×4, and results
paused for 9 s. The leader compares grids by the room on their tightest node. If a grid has a replica on every worker and one worker does
not count, some node must take two, and so the grid seems to have half its room. The simulation showed the same move with one worker cut
off for 70 s. We did not establish that this is what happened on the machines. Since e4ec8f2 a graph that is merely large moves only to more cells.

**Checking the routes took longer than the run.** The reference summed its digest afresh for each result: 43 s for 50 results. It now
keeps a running sum.

**A takeover is as slow as the work that it repeats.** Three machines were cut off for 10 s, and two had the replicas of one cell. The
stand-in started after 0.8 s, as [the simulation had said](zones.md#measured). But the stable checkpoint was 29 s old, and 10 s later
the stand-in had replayed 47 of its 58 jobs. The gap was 11.0 s, and it was the machines' return that ended it. The simulation cannot show
this, as its cells compute in no time.

## Two billion edges

[The figures](earlier-figures.md#at-2-billion-edges) are from one run, in which we had the machines for 19 minutes. So the calm was short, nothing
was profiled, and no miss has been mended or tried with another design. The causes below are read from timings.

| miss | what we saw | what we take for its cause |
|---|---|---|
| freshness, pair wait | Results came every 0.23 s at the median. But every 26 s there were about 10 s in which they took 0.7 to 2 s. | That is the period of checkpoints. Every replica writes its whole cell, and two more nodes fetch it, on the cores and links that the rounds need. |
| gaps with a zone away | The first seconds of the cut, with the election, had no gap over 1.5 s. The long ones came later, and after the return. | The same, with checkpoints being copied to new keepers and replicas catching up. The calm alone had a gap of 2.0 s. The 4.7 s came 2 s after the power loss, and we cannot explain it. |
| quality | It rose by about 0.004 a minute, with a bound that was exact. | A job's effort is capped to keep it short, and 20M loads leave 1.6M pairs to find after the load. At that pace 0.99 comes a quarter of an hour after the load, or later. |
| load | A job took 4.4M edges, in 0.7 s at first and in over 1 s later. The log's leader used a little over one of its four cores. | The workers set the rate, two to a core. An outside run of the old matching, at 4ee9d62, loaded another graph of this size in 312 s. |
| memory | 148 MiB at rest, and 161 at the peak. | The priced matching's records are larger. That outside run used 132 MiB. |

The tenth met its target, but probably by luck: we found no takeover in the nodes' messages, so that draw seems to have left every cell a replica,
as [one in five does](zones.md#a-random-tenth). The others would wait for a replay, as in the rehearsal.

**The next bottleneck is the checkpoint.** It is written whole, so it is too costly to take often and too rare for a quick takeover. We had
expected the log's leader, which used under a third of a core in the calm, while the workers' machines were 58% busy.
