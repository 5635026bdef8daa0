# Betweenness: an error bound from the sample itself

> Area: betweenness. Status: current. Summary: an error bound from the sample itself

`error_bound` must hold for all listed scores at once, nine times in ten. Hoeffding's inequality with a union over 3M vertices
gives 0.066 for 4,100 samples, which is two thirds of the 1,000th score on `roads`. It also gives no credit for taking one sample
from each stratum.

| option | why not |
|---|---|
| Empirical Bernstein for each vertex | It needs each source's share of each vertex. Eliminated vertices get only a sum over the sources, pushed down through the shortcuts. |
| Push standard deviations down beside the flows | Sound, by the triangle inequality. But a motorway lies under many shortcuts whose errors cancel, and their deviations would add. |
| A group of sources for each cell, and the spread between groups | Three cells give two degrees of freedom, and one cell none. |
| **Lanes of signed noise** | Chosen. Noise is linear in the sources, so it goes through the shortcuts exactly as flow does. |

The first three were weighed on paper. In each of six lanes, two sources from neighbouring strata add their flows with opposite
random signs. A lane then looks like the estimate's error at all vertices together, so its largest value is a draw of the largest
error, with no union bound. The bound is the mean of the six peaks plus 2.8 of their deviations. It is doubled where the samples
are both sources and targets, or widened by √2 where they are split into the two, and a term is added for the pairs within a
stratum, which no noise can show.

**This is a statistical bound and not a proof.** It leans on the error being near normal, and on neighbouring strata differing at
least as much as one stratum does within itself.

## Coverage

The largest error over the listed vertices whose true score is known (the top 2,000 of a city, the top 10,000 at 3M), as a share
of the bound:

| graph | seeds | samples | bound, first seed | error over bound | misses |
|---|--:|--:|--:|--:|--:|
| Bremen, 3 and 20 cells | 40 | 4,100 | 0.0050 | 0.19–0.65 | 0 |
| Seattle, 3 and 8 cells | 20 | 4,100 | 0.0063 | 0.26–0.68 | 0 |
| Seattle, 3 and 8 cells | 20 | 6,144 | 0.0041 | 0.29–0.83 | 0 |
| `roads`, 3M | 3 | 4,100 | 0.0046 | 0.41–0.47 | 0 |
| `hubs`, 3M | 3 | 16,400 | 0.0040 | 0.22–0.69 | 0 |
| Seattle, 3 to 20 cells, split (31e11d6) | 16 | 8,192 | 0.0040 | 0.22–0.55 | 0 |
| `roads`, 3M, split | 13 | 4,100 | 0.0063 | 0.29–0.49 | 0 |

The bound is about two and a half times the usual error, and 0.1 of Hoeffding's on `roads`. No miss in 115 runs says that it could
be about a quarter tighter at 90%. We left that as slack, because six lanes estimate a spread only roughly. The crate's tests
repeat the check under 24 seeds for each method, waves included.

On `hubs` the bound is wider than the 1,000th score (0.0013), although recall is 0.96. One number must cover the largest hubs too,
and their errors are the largest.

## Graphs that are searched as they are

There each sample, a pair or a source, gives every vertex a share directly, so each vertex has its own variance. A union over all
vertices would pay for millions that have none. Normal tails fall so fast that the union is no worse than over (sum of variances /
largest variance) vertices of the largest, which is what the bound uses. It adds a term for what no sample saw ([how large](bugs/error-bound-missed.md)), and the share
of the pairs whose search was abandoned. In eleven runs on graphs of 30,000 vertices the largest error was 0.17 to 0.60 of it. It
is loose along a path, whose vertices all err alike.

## How many samples

Seattle's recall with 4,096 was 0.972 to 0.999 over twenty seeds, too near the target of 0.97, as many vertices of one road have
almost the 1,000th score. 6,144 took about twice the CPU, and gave 0.978 to 0.997 over the same seeds, and 0.973 once on a later
layout: a smaller gain than we hoped for. Since only half of the samples are sources, graphs of middling size get 8,192: 0.973 to
0.996 in sixteen runs. The floor hardly moves, and it is the same on `roads` with 3M vertices. Ten seeds gave 0.972 to 0.999 with
4,100 samples and 0.973 to 0.998 with 6,160, nearly all at one end or the other. It looks like two stretches of road that tie for
the last places, so we kept 4,100 there. Where the core is tiny, as around hubs, the samples are raised as far as a budget of
visits allows. A first rule doubled them on `roads` too, for no target's benefit. Roads with 3,000 airports have a large core and
need more samples all the same: one seed gave 0.908 with 4,100 and 0.938 with 8,200. So a graph with any vertex of a degree over
32 gets at least twice the samples, if they fit. Three seeds then gave 0.938 to 0.982.

## Spending more, a second time

On `roads` the vertices of ranks 940 to 970 score 0.1021, and those of 975 to 1,030 score 0.1017. Whichever stretch a sample
favours takes the last 27 places, so recall is near 0.997 or 0.973.

| samples | seeds | recall | bound | CPU-s, cold |
|--:|--:|---|--:|--:|
| 4,100 | 13 | 0.972–0.999 | 0.0065 | 26–29 |
| **8,200** (7981cea) | 12 | eight at 0.997 or more, four at 0.972 or 0.973 | 0.0036 | 38–46 |
| 16,400 | 6 | 0.973, 0.973, 0.985, 0.989, 0.997, 0.997 | 0.0022 | 65–69 |

No affordable sample parts them: the error is still over the gap of 0.0004, and two samples of 32,768 agree on only 0.989. We took
8,200 for the bound, and for roads that we have not seen.

Seattle fell to 0.962 on one cell, and we found 0.963 on five nodes too. Both had halved their samples for want of room, by 0.3 MB
in the second case. Much of a cell's regions is only a cache for the next job: the shortcuts of every level. A graph of middling
size now sheds those before it gives up samples, and its next job contracts everything. Then 36 runs gave 0.981 to 0.998.

## When a result is rough

A result is *rough* when its error bound is over half of its best vertex's score. The status then has a warning, and the metric `roundhouse_rough_result` is 1.
That happens when no vertex stands out, as in a large lattice, or when there was time for few samples. More nodes allow more samples only up to a point, which the warning names.
A ranking of edges has its own `rough`, by its best edge. Once a gateway has given such an answer, every gateway has the warning and the metric.
They last for ten minutes, or until that gateway ranks the edges and they are no longer rough.
