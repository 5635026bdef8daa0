# Betweenness: four ways to search, under one promise of room

Roads are thousands of hops across, so a round for each hop is out. The design's answer is to contract regions and gather the
core. What it left open is what to do when that fails, since an acknowledged edge can never be refused and a cell may not pass its room.

All figures are from `crates/betweenness/examples/study.rs`, which counts every allocation of every cell. They are single runs on a
machine that was overloaded throughout (load average 30 to 160 on 32 cores): trust the counts, and not the seconds.

## Truth by hash, and everything else may be thrown away

| option | why not |
|---|---|
| Store each edge only in its region | The log must know which cell an insert goes to, and what it costs, before it acknowledges. A region is known only after a job, and a hub or a poor order overfills one. |
| Store by hash, and send all edges to the regions in each job | Simplest, but a job then costs the whole graph in messages. A cold job at 3M vertices sends 1,040 MB, against 145 MB for a warm one. |
| **Store by hash, and keep a copy in the regions** | Chosen. It costs 21 bytes an edge. In return the order, the regions and their contractions are a cache. |

So a job is a ladder, and each rung works out its bytes before it allocates: the old regions; new regions, with fewer samples while the core
is too large; the uncontracted graph, gathered; and *waves*, a Bellman–Ford over the stores that needs no more than the room's formula gives.
Room is linear in the edges. A concave formula would suit the core better, but each insert would have to be charged the steepest slope, and a
manual batch of 200,000 would then be refused long before the cluster is full.

The promise is checked at every step of every test in the crate, on lone edges, stars, paths, trees, grids and small worlds. A throwaway driver
also ran 210 random mixtures of such shapes, on 1 to 42 cells, with mass deletions and sudden hubs. None passed its room. It dropped about one
mixture in seven for taking over 500 rounds, which is the weakness below.

One economy failed. To make more room for a large city on three nodes, 1ed0865 charged 108 bytes an edge there instead of 133. Graphs of 5,000 to 12,000
vertices then had room for only half of their samples, and their bound doubled to 0.010, which a test of the contract caught. It was taken back: 182,000 edges fit anyway.

## A job is an `async fn`

A cold job has about twenty kinds of exchange, some of them repeated until a window of messages has carried everything. As a hand-written
state machine that would have been most of the crate. Instead the cell polls one future, once a round, and `link.shuffle(..).await` ends a round.
Cells are saved only between jobs, so the future never has to be. The price was one fight with the compiler, which cannot prove such a future
`Send` when it holds iterator closures; the exchanges return boxed futures for that reason.

## What does not contract

| graph | cells | method | sources | bound | rounds | sent |
|---|--:|---|--:|--:|--:|--:|
| Barabási–Albert, 90k vertices | 3 | gathered | 1,111 | 0.015 | 21 | 52 MB |
| grid of equal weights, 90k | 3 | gathered | 1,113 | 0.003 | 29 | 54 MB |
| Barabási–Albert, 100k | 8 | waves | 39 | 0.24 | 793 | 3.1 GB |
| grid of equal weights, 250k | 12 | waves | 23 | 0.22 | 7,449 | 2.7 GB |
| complete, 1,000 vertices (451ec14) | 20 | waves, exact | 1,000 | 0 | 4,382 | 57 GB |
| the same, once a gathered edge took 16 bytes and not 32 (499c030) | 20 | gathered, exact | 1,000 | 0 | 24 | 0.4 GB |

Waves keep the promises, and are good for little else. More cells make it worse, as each has less room for an edge of the whole graph. Three things are left undone:

- **Pair sampling** by searches from both ends would be far better on small worlds (0.91 recall in the prototype), and useless on grids. We built only the general method.
- **Waves run on the raw graph.** A road network with one large dense part pays four rounds for each hop of its roads.
- **Exact scores of a dense graph** of more than about 650,000 edges on twenty cells (fewer on more cells) still go by waves, with tens of gigabytes of messages.
