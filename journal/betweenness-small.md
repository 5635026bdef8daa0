# Betweenness: small graphs in one exchange, or three

> Area: betweenness. Status: current. Summary: small graphs in one exchange, or three

**Problem.** Seed 304973 of the [simulation](simulation.md) queued 227 manual batches under a delay of 150 ms, on a route graph of
eight vertices. Each job that changed a route took nine exchanges and a report, and the last batch came too late. The nine were
the opening, the degrees, the census, two to number the vertices, two to gather them, the scores and the ranking. All but the
first and the last are there so that no cell need hold ids for the whole graph. A small graph has no such need.

We had guessed that batches without any route update were as slow. They were not: they end at the opening, in one exchange.

| option | exchanges | |
|---|--:|---|
| Let the log say that a job has no updates, and skip it | 0 for those | Not built. They already cost less than the matching's job for the same batch, and a published batch would no longer show that all cells had reached it. |
| Keep a small graph on one cell | 0 | Not built. An update's cell must be known before the graph's size is. |
| **Send the edges with the opening, and let one cell search** | 1 | Chosen up to 2,048 edges (3897c34), which cannot have over 4,096 vertices. |
| **Send them in the second exchange, and share the search** | 3 | Chosen up to 32,768 edges, where there is room (a3af252). |

A cell decides alone whether to send with its opening, by its own count. The graph is whole if as many edges arrive as the
openings add up to, so no flag is needed. The price is that a job which changes nothing sends them too: 40 kB to each cell at
most.

With only the first of the two the seed passed. But the same seed with 2,080 more edges (`--many-routes`) still failed, at batch
216, so we built the second. A higher limit for the first would not have done. One cell takes 0.4 CPU-s for a tree of 2,048 edges,
which is already more than two rounds, and 1.3 for `roads` with 4,000 vertices.

    accuracy roads --vertices 1500 --grid 4x5 --updates 0

**What is left.** A graph of over 4,096 vertices still takes ten to twelve rounds for each manual batch that changes it. A client
can close batches faster than that, and must then wait for the queue.

## What the tests lost, and got back

The simulation's route graphs have 8 or 60 vertices, so all its jobs of betweenness became a single exchange. Its scenarios with
`--many-routes` take three, and CI runs twenty of them. The longer ways meet faults only in the tests of real clusters and in the
outside checker. The exact test and the fuzzing set `Effort::small_edges_max`, and so still take all three ways.

Random mixtures of shapes were twice run by a driver that was then thrown away. They are now `tests/mixtures.rs`: 525 cases under
nine seeds found no cell over its room and no replay that differed. In the 235 sampled results that we looked at, the largest
error was 0.70 of its bound.
