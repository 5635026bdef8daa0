# A bound that stays tight under a stream

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: a cover from the prices, which stays tight under a stream

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

On flights `upper_bound` was 1.07 to 1.28 of the maximum under load. A [forest](matching-quality.md) proves König's cover, but
only once it is full grown, and the stream has moved on by then. Between forests each insert adds one. That also cost work and
churn, as the search believed that a tenth was missing.

| way to keep a cover | outcome |
|---|---|
| Keep the last forest's cover while the next grows | It would be no tighter than a forest's best moment, which was 1.07. On paper only. |
| Sweep for the neighbours of the dear vertices | Work that follows the graph, and it ages like a forest's. On paper only. |
| **Read it off the prices, and mark the edges that they leave bare** | Chosen (**0f53156**). No message but one more total, and one bit a vertex. |

Left vertices in surplus get ever dearer, and their neighbours ever cheaper. The cover is the left vertices under one price, the
right ones under its inverse, and each cell's marks. The prices may be wrong, and the cover is then only larger. The test
`prices_keep_the_bound_tight_and_true_under_a_stream` finds a false bound if either inserts or new prices stop setting marks.

## The threshold

The study, with 100 jobs that delete published pairs. Each figure is this cover over the matching's size, on average. The two
other graphs are those of [matching-churn](matching-churn.md).

| octaves above a weight of one | flights | power-law regions | cities |
|--:|--:|--:|--:|
| 3 or 4 | 1.019 | 1.06 | 1.29 |
| 6 | 1.019 | 1.10 | |
| 10 | 1.019 | 1.25 | |
| 16 | 1.025 | 1.43 | |
| 10, after 64 sweeps and not 24 | | 1.03 | 1.07 |

We took 8. We had expected it to serve any graph. It does where a surplus is plain, and not where prices part slowly: a region
whose prices lie around the threshold is counted on both sides. There the other covers still give the bound, 1.016 and 1.065 of
the maximum.

`bench --file flights.csv.gz --nodes 9 --rate 5k --duration 20s --seed 11` at cc0d6e1 had a bound of 1.007 to 1.016 of the
maximum, against 1.18 to 1.23 before. In the study its steps took a third of the time, and churn fell from 0.69% to 0.43%.

## After a storm

Sharper prices made the test of rounds fail: `half`, stripped of all its pairs, took 10 exchanges on 3 seeds of 8. Calming the
last sweeps did not help (5 of 12). The pass left 2,070 pairs, and the best cover was 4,413, which is 1.5% too large to prove 2+ε.
It counted a free vertex in each cell where it had an edge. Counting the cheap ones once, at their homes (**60d5222**), gave
covers of 1.4 to 1.7 times the size, and with 31d8798 six exchanges on all 12 seeds.

## Misses

- **`wide` has no prices**, so its bound still ages between forests: 1.04 after 80 jobs of the study.
- **`half`** stays loose under load. Each deletion makes a new surplus vertex, whose price shows that only at its next sweep. We
  did not measure it again.
