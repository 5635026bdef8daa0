# Directions, every score, edges, and resting

> Area: betweenness. Status: current. Summary: directions, every vertex's score, the ranking of edges, and resting between jobs

**The problem.** Real streets are one-way, and with a tenth of them so, an undirected ranking found 2 of the true top 10. Only the best 10,000 vertices had a score, and no edge did.
Jobs ran back to back, so one update a second kept every cell busy. Figures are single runs of the `accuracy` example on three cells, on a busy machine.

## Directions

Every sampled estimate here uses that a path counts the same from either end. That halves the sources of a core, and lets a path be scaled along its length.

| option | verdict |
|---|---|
| search forward only | unbiased, but the noise lanes would see only the sources' error. In a tree that leads outward all the error is the targets' |
| **search each source forward and backward, at half the weight** | it is what one undirected search does, so every estimator and bound stays as it is |
| one shortcut with two lengths | it would save memory on two-way streets, but change the stored regions, and need a second elimination |

Bremen with a tenth of its streets made one-way has a core of 18,900 edges against 10,800, and a cold job takes 6 CPU-s against 4.2. [earlier-figures.md](earlier-figures.md#betweenness) has the recall.

## Every vertex's score

A view is told each entry's old value, and nearly all scores change in every job.

| option | verdict |
|---|---|
| each cell remembers its scores | 16 of the 54 bytes that a vertex has. More room would refuse graphs that fit today |
| a sorted file for each result | a second store, with its own checkpoints, expiry and moves |
| **the view clears a table** | the store reads the old values from its own runs, and all the rest comes free |

The price is disk. The view keeps each result's scores for a minute, and so do its checkpoints.

## Edges

A leaf of the regions now hands its flows on to its edges, for 8 bytes each. A graph that is searched as it is numbers its edges as they are gathered.
A pair appends its edges' shares to a file, since an array of all hops would be paged in for a dozen entries. A source makes one more pass over the hops, in their order.
That pass takes an exact job on 2,837 vertices from 1.5 to 1.8 CPU-s, and 1,077 sources on a grid from 6.8 to 8.5.
Under contraction the edges' noise is part of the bound. Otherwise the bound is that of the vertices, as an edge's share is little more than its ends'.

## Resting

A graph waits for ten times a job's length from one close to the next, up to its `refresh_ms`. A fixed 10 s would make a small graph ten times staler to save nothing.
Counting from the result and not from the close would add 10 s to the graphs that are slowest already. Gateways name the batches that readers wait for in the call that they make anyway.
