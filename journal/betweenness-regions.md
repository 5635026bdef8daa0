# Betweenness: cutting regions without coordinates, and redoing few of them

> Area: betweenness. Status: current. Summary: cutting regions without coordinates, and redoing few of them

The first version (a76b98a) was right and missed two targets on `roads` with 3M vertices and twenty cells: 14 rounds warm, and 28%
of a full contraction's work for 100 updates. *Work* is the number of edges that contraction looks at. The figures are counts from
single runs of the crate's `accuracy`.

## One line instead of a tree of regions

Clusters come from taking the least hash within a few hops, and one cell merges the last level greedily. But the clusters are not
the regions. Each gets a stretch of a line, in proportion to its edges, and cells, regions and strata are all equal slices of that
line. A giant cluster or a million spokes then cannot unbalance anything, and a new vertex just takes its neighbour's place. The
cost is that slices cut through clusters.

We guessed that those cuts were why the regions' borders were long. They were not: it was the clusters. On 1.2M vertices and eight cells:

| clustering | edges out of the leaves | core |
|---|--:|--:|
| 4 hops, then 3 (a76b98a) | 332k | 54.5k |
| the same, with three other ratings for the merge | 330k–332k | 51.7k–53.7k |
| 2 hops, three times | 331k | 56.1k |
| **2 hops, three times, and not across thin arcs** (451ec14) | 260k | 46.7k |
| 4 hops once, and a merge too large for a real cell | 232k | 44.6k |

Spreading the least hash leaves ragged shapes, and the merge cannot mend them. An arc with under three fifths of the weight of its
node's heaviest is where a cluster ought to end, and not crossing those got most of the way to the ideal.

## Eliminating less gives a smaller core

The prototype let a vertex go if that added up to two edges. On 3M vertices:

| net new edges allowed | core vertices | core edges | work |
|--:|--:|--:|--:|
| 2 | 24.0k | 91.5k | 212M |
| 1 | 25.6k | 83.1k | 184M |
| **0** | 29.4k | 77.8k | 155M |

Allowing six, with longer searches for witnesses, doubled the work and made the core a fifth larger.

## Work for 100 updates

| | full | 100 updates | share |
|---|--:|--:|--:|
| a76b98a: a change redoes all regions around it, eight parts to a region | 239M | 67M | 28% |
| stop where a region's output comes out the same, with the two changes above | 155M | 22M–24M | 14–15% |
| four parts to a region | 167M | 19M–21M | 11–13% |
| retry a vertex that was refused only once it has lost a neighbour (451ec14) | 169M | 17.1M–17.9M | 10.1–10.6% |
| leaves of 700 edges and not 1,024 | 176M | 14.8M–18.8M | 8.4–10.7% |
| give up on witnesses after 12 vertices and not 20 (the core grows by 11%) | 135M | 13.6M–15.0M | 10.0–11.1% |
| eliminate up to degree 7 and not 10 (the core grows by 6%) | 160M | 15.5M–16.5M | 9.7–10.3% |
| **two parts to a region** (e55f4f6), and none of the three above | 174M | 13.3M–14.9M | 7.7–8.6% |

The last four rows are six jobs each. We had expected more levels to cost as much as they saved. They add 2 MB a cell, and two
other seeds gave 7.0% and 8.1%. Under the benchmark's 5,000 updates a second all this saves nothing, since a job of 35,000 updates
touches every leaf. What does last from job to job is the order, and that is what saves the rounds.

## Rounds

- One level of clustering took seven rounds where it should take four. A cluster is named after one of its vertices, so a third of
  its records went to the very cell that sent them and overflowed that one message. What a cell sends itself now skips the
  network. With three levels, that took a cold job from 42 rounds to 36.
- One window served the whole search, sized to fit beside its largest step, which sends nothing. And the best 10,000 of each cell
  did not fit a narrow window. With a window for each exchange, warm jobs of smaller graphs on 16 and 20 cells went from 13–15
  rounds to 12.
- A core that has grown by a fifth is still used once, and the next job starts cold. Renewing within the job would cost the warm
  and the cold rounds together. That still happens when a stratum has doubled, as that would cost accuracy.
