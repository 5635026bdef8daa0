# Steps that follow how much weights differ

> Area: the matching. Status: current. Summary: price steps that follow how much weights differ

**When the mean pair is within a 16th of the greatest weight, the auction shrinks what the weights have in common, and takes steps of a 24th of that
difference.** A graph that fits one cell's working memory, which is up to 258,000 edges, is also solved exactly before it rests.

## The problem

Who minimises the time to a pickup loads a constant less the time. A step of w/32, like the sampled method's bonus of 1/64, then swamps the times.
On `city`, whose constant is 2^32, the sampled method's mean cost is 1.99 times the best's, and 1.35 times on `city-short`.

## The options

`study`, 100,000 to 150,000 edges on 3×3 cells of 5 MiB, which is too little to solve them whole, while 1% of the edges change in a second of 150 ms rounds.
The figures are the mean cost of a pair over the best matching's.

| option | `city` | `city-short` | |
|---|--:|--:|---|
| A step that follows the weights' deviation | | | On paper only. Where loads are too many, a price must climb to the weight: 10^8 steps. With a floor of w/128, `tenders` fell from 0.966 to 0.954 |
| Steps that grow with the distance from 0 and from the weight | | | On paper only. Prices can stay in the coarse middle, and margins of two bytes lose the costs |
| Shrink the common part to ten mean costs | 1.46 | 1.008 | While the cars were loaded they were scarce, so prices rose to the top, and never came down |
| The same, and steps double while over 1% of the pairs are undone in a job | 1.25 | 1.017 | |
| The same, and free carriers cut their price by a quarter | 1.04 | | |
| **The same, and sweeps double with the steps instead** | 1.015 to 1.022 | | chosen |

Doubling the steps on all graphs cut the churn of `tenders` after a load from 25% to 5%, but loosened its bound from 1.07 to 1.20. So only a shrunken scale has it.

## What it costs

- A path that would add a pair for over about fifteen mean costs is not taken, unless the graph is solved whole. `city-short` had 60 to 80 pairs fewer
  than the best of 6,000, loads on their way included. Greedy had 220 fewer.
- The prices' bound is stretched by 1.4. The greatest weight times the smaller side is usually far nearer, so the bound is the lesser of the two.
- The exact solver first had 1,024 looks for each edge. On a sparse graph in a large node, one step then took 12 CPU-s and more, and the outside checker
  saw no result for over two minutes. Its work now has a cap, which falls from 64 million looks as the graph outgrows the cache.
- A new scale looks at every edge, and calls every vertex.
