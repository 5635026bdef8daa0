# Betweenness: a ladder of searches, under one promise of room

> Area: searching for betweenness across cells, which the disk replaced. Status: gone. Summary: a ladder of searches under one promise of room. Contraction has stayed

*The lower rungs, and the room for exact scores, have since been replaced: see [the disk as slow memory](betweenness-disk.md).*

Roads are thousands of hops across, so a round for each hop is out. The design's answer is to contract regions and gather the
core. What it left open is what to do when that fails, since an acknowledged edge can never be refused and a cell may not pass its room.

All figures are from `crates/measures/betweenness/examples/accuracy.rs`, which counts every allocation of every cell. They are single runs on a
machine that was overloaded throughout (load average 30 to 160 on 32 cores): trust the counts, and not the seconds.

## Truth by hash, and everything else may be thrown away

| option | why not |
|---|---|
| Store each edge only in its region | The log must know which cell an insert goes to, and what it costs, before it acknowledges. A region is known only after a job, and a hub or a poor order overfills one. |
| Store by hash, and send all edges to the regions in each job | Simplest, but a job then costs the whole graph in messages. A cold job at 3M vertices sends 1,040 MB, against 145 MB for a warm one. |
| **Store by hash, and keep a copy in the regions** | Chosen. It costs 21 bytes an edge. In return the order, the regions and their contractions are a cache. |

So a job is a ladder, and each rung works out its bytes before it allocates: the old regions; new regions, with fewer samples while the core
is too large; and then [the graph as it is](betweenness-plain.md), down to *waves*, which need no more than the room's formula gives.

The promise is checked at every step of every test in the crate, on lone edges, stars, paths, trees, grids and small worlds. A
throwaway driver also ran 210 random mixtures of such shapes, on 1 to 42 cells, with mass deletions and sudden hubs. None passed
its room. That was before the room followed the graph's shape.

One economy failed. To make more room for a large city on three nodes, 1ed0865 charged 108 bytes an edge there instead of 133.
Graphs of 5,000 to 12,000 vertices then had room for only half of their samples, and their bound doubled to 0.010, which a test of
the contract caught. It was taken back: 182,000 edges fit anyway.

## Room follows the shape

At first room was 208 bytes for each edge, which is what waves need if every edge has two vertices of its own. Twenty cells were
then full at 4.1M edges, and refused a grid of 3M vertices. An insert must still be charged the worst case, but a result may hand
back what the graph does not need. So the room is now the largest of three figures:

- **Waves:** 100 bytes an edge and 54 a vertex. By that sum twenty cells hold 7.6M edges of a grid.
- **Exact scores:** 18 bytes on every cell for each edge that deletions could leave among 4,096 vertices, bounded from the
  degrees. Such a graph is then always gathered, and never searched by waves. The price is that a very dense graph is refused from
  about 2.4M edges.
- **Comfort:** the old figure, but only up to 6 MiB short of the smallest node, or 12 where the matching may need that
  ([room](room.md)). Cells on nodes of their own take five eighths five times as fast, as nobody else wants the room.

The first try (e55f4f6) let that ramp run all the way, and charged every insert 20 bytes for exact scores where it had been 10.
Reservations then had room for 280,000 inserts a job, and on real machines 3M `roads` took 49 to 60 s to load, against 14.6 s. Now
the ramp stops sooner, and on own nodes it also pays for exact scores, so an insert is back at 10.

The study then showed a 3M grid at 43.6 MB in a room of 43.1: a list of arcs was copied as it grew, when ordering only just
fitted. The tests had tried only the least room and a comfortable one. They now step through those between.

## Half of the searches

Searching the core was 12.5 of a warm refresh's 17.5 CPU-s, after a heap of four ways and lengths kept beside the hops (e55f4f6;
23 to 27 before, on a busier machine). Fewer sources would cost accuracy, and sweeps over several sources at once need a full
hierarchy on every cell. But a path counts the same from either end. If one of each two neighbouring samples is a source and the
other a target, the first-order error is that of the whole square, and only the much smaller interaction between the two ends
grows.

| Seattle on eight cells, ten seeds, 6,144 samples | sources | CPU-s, cold | recall | largest error |
|---|--:|--:|--:|--:|
| every sample is both (e55f4f6) | 6,144 | 9.0 | 0.980–0.996 | 0.00125–0.00202 |
| halves (92fa3cc) | 3,072 | 4.4 | the same in every seed | the same within 0.00001 |

A warm refresh of 3M `roads` now takes 12.2 to 13.6 CPU-s, of which about 5 are contraction. The bound there grew from 0.005 to
0.0065, as the noise now compares sources two strata apart. Thread priority is the runtime's part of keeping this out of the
matching's way.

## A job is an `async fn`

A cold job has about twenty kinds of exchange, some of them repeated until a window of messages has carried everything. As a
hand-written state machine that would have been most of the crate. Instead the cell polls one future, once a round, and
`link.shuffle(..).await` ends a round. Cells are saved only between jobs, so the future never has to be. The price was one fight
with the compiler, which cannot prove such a future `Send` when it holds iterator closures; the exchanges return boxed futures for
that reason.

## Beside the matching

With `--round-delay` the matching's p99 was 2.2 s beside `roads` and its crashes, against 1.8 s alone. We suspected the crashes,
the disk, and the CPU. A thread's niceness did indeed count for nothing between the nodes of one machine, as each is a session, so
workers that run only betweenness now lower their sessions. We have not timed that apart.

On an idle machine the worst freshness of each second showed another cause. All seconds over 2 s came in the first twelve after a
short settling, while the matching was still growing from its load. Eight kills never took it past 1.85 s. With the usual settling
the p99 was 1.74 s, in one run ([figures](earlier-figures.md#betweenness)).

Later we ran that short settling with and without `roads`, on d9f4345 and a machine with a load average of 90: the p99 was 3.35 s
and 3.13 s, one run each. In both the stream began at a quality of 0.91, and jobs took five or six rounds. An update can wait for
a relay and two jobs, so five exchanges leave each job 175 ms of CPU before 2 s are passed, and a growing matching takes more. The
miss is the matching's.

A job now also reports the most that it can have taken (858f1db). Before, all that was reserved for it stayed held for a replay.
Under manual batches that once refused the matching's inserts until the next close.
