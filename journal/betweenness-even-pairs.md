# Pairs that are spread evenly, and stay put

> Area: betweenness. Status: current. Summary: pairs that are spread evenly, and nearly the same in every job

**The problem.** Every job drew new, independent pairs. So one changed route put 30 to 50 new names into the top 1,000, all by chance. And whenever a quarter of
the edges had changed, a network of hubs was contracted and its core searched, only to be given up for its noise. That was half the work of a load.

Figures are from `accuracy tiered --vertices 100000 --seeds 2 --updates 1`, with the method of 0.1.0 and with the new one, on three cells of a busy machine. Each job drew about 385,000 pairs.

| the ends are | two seeds agree on, of the top 1,000 | their largest difference | new names after one change | a warm job, CPU-s |
|---|--:|--:|--:|--:|
| independent, and drawn anew | 0.968 | 0.0020 | 34, 28 | 14.1, 13.1 |
| **spread along a forest, and chosen by a hash of their ids** | 0.980 | 0.0007 | 0, 0 | 15.3, 16.5 |

The second row's time includes [all scores and the edges](betweenness-routes.md). Independent pairs would need about 2.5 times as many for that agreement. The gain was
kept as accuracy, since [samples had been cut](bugs/betweenness-slow-to-catch-up.md) before. The error bound still assumes independent pairs, so it is now wider than it need be.

A small world gains little. With 200,000 vertices on cells that page, two seeds agree on 0.928 against 0.924, from 72,000 pairs against 78,000. At first it drew only 44,000:
the line had taken a tenth of the memory, and the graph had not got its cache back before the searches took their share.

| weighed on paper | why not |
|---|---|
| a forest of shortest paths from some hubs | it is a search of the whole graph on every cell, which pages heavily in a large small world. Hanging each vertex on its nearest neighbour of a higher degree reads the lists in order |
| a fixed seed alone | a new vertex shifts the numbers of the others |
| keeping the line between jobs | it takes room, and a second way to bring it up to date |
| keeping the pairs' paths | only this would make the work follow the change. It seemed to need the gathered graph to outlive a job. [Revisions](betweenness-revisions.md) now do without either |

**Contracting again.** A graph that was searched by pairs is now contracted again only once it can afford under a quarter of the most pairs. The attempt was 13 to 18 CPU-s of a cold job's 29 to 34.
If its pairs have turned dear, the same job tries the contraction, so a map that is loaded in scattered pieces does not end with a poor result. That job gathers the graph in vain once.

## The first job

It still made the attempt. Now it tries pairs first if vertices of over 32 edges have an eighth of all ends, and keeps them by the same rule.
Also, a search's table of vertices was sized for the largest search, and in a profile nearly every look-up missed the cache. It now follows the usual search.
Each row is one run of `accuracy` before and after, on a very busy machine. Samples, bounds and best scores came out the same.

| CPU-s | before | after | by |
|---|--:|--:|---|
| `tiered`, 1M, `--grid 4x5 --own-nodes`, cold | 397 | 45 | nearly all by pairs first |
| the same, 100 changes | 47 | 44 | the table alone. It is within the noise |
| `tiered`, 300,000, three cells, cold | 48 | 23 | both |
| the same, 100 changes | 26 | 18 | the table alone |
| `airports`, 100,000, cold | 5.5 | 5.3 | neither applies |
| `hubs`, 1M, `--grid 2x4 --own-nodes`, cold | 50 | 56 | **a loss**: its pairs are too dear, so it gathers once in vain, and sends 607 MB and not 453 |

The first row gains most, as its core only just counted as small. A warm job now costs nearly as much as a cold one, and a load still runs a whole search
for every job. Only kept paths, and jobs that publish nothing, would change those.
