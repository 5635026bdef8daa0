# Betweenness: an error bound from the sample itself

`error_bound` must hold for all listed scores at once, nine times in ten. Hoeffding's inequality with a union over 3M vertices gives 0.066 for 4,100
samples, which is two thirds of the 1,000th score on `roads`. It also gives no credit for taking one sample from each stratum.

| option | why not |
|---|---|
| Empirical Bernstein for each vertex | It needs each source's share of each vertex. Eliminated vertices get only a sum over the sources, pushed down through the shortcuts. |
| Push standard deviations down beside the flows | Sound, by the triangle inequality. But a motorway lies under many shortcuts whose errors cancel, and their deviations would add. |
| A group of sources for each cell, and the spread between groups | Three cells give two degrees of freedom, and one cell none. |
| **Lanes of signed noise** | Chosen. Noise is linear in the sources, so it goes through the shortcuts exactly as flow does. |

The first three were weighed on paper. In each of six lanes, two sources from neighbouring strata add their flows with opposite random signs. A lane then looks
like the estimate's error at all vertices together, so its largest value is a draw of the largest error, with no union bound. The bound is the mean of the
six peaks plus 2.8 of their deviations. It is doubled where the samples are both sources and targets, and a term is added for the pairs within a stratum, which no noise can show.

**This is a statistical bound and not a proof.** It leans on the error being near normal, and on neighbouring strata differing at least as much as one stratum does within itself.

## Coverage

The largest error over the listed vertices whose true score is known (the top 2,000 of a city, the top 10,000 at 3M), as a share of the bound:

| graph | seeds | samples | bound, first seed | error over bound | misses |
|---|--:|--:|--:|--:|--:|
| Bremen, 3 and 20 cells | 40 | 4,100 | 0.0050 | 0.19–0.65 | 0 |
| Seattle, 3 and 8 cells | 20 | 4,100 | 0.0063 | 0.26–0.68 | 0 |
| Seattle, 3 and 8 cells | 20 | 6,144 | 0.0041 | 0.29–0.83 | 0 |
| `roads`, 3M | 3 | 4,100 | 0.0046 | 0.41–0.47 | 0 |
| `hubs`, 3M | 3 | 16,400 | 0.0040 | 0.22–0.69 | 0 |

The bound is about two and a half times the usual error, and 0.07 of Hoeffding's on `roads`. No miss in 86 runs says that it could be about a quarter tighter at 90%.
We left that as slack, because six lanes estimate a spread only roughly. The crate's tests repeat the check under 24 seeds for each method, waves included.

On `hubs` the bound is wider than the 1,000th score (0.0013), although recall is 0.96. One number must cover the largest hubs too, and their errors are the largest.

## How many samples

Seattle's recall with 4,096 was 0.972 to 0.999 over twenty seeds, too near the target of 0.97, as many vertices of one road have almost the 1,000th score.
Graphs of middling size now get 6,144, at about twice the CPU. That gave 0.978 to 0.997 over the same seeds, and 0.973 once on a later layout: a smaller gain than we hoped for.
Where the core is tiny, as around hubs, the samples are raised as far as a budget of visits allows. A first rule doubled them on `roads` too, for no target's benefit.
