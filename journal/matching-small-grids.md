# Ten rounds on the smallest grids

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: cheaper news and taking turns, so that no storm takes over ten rounds

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

On three nodes a storm of 500,000 pairs took up to 19 rounds. We took that for a weakness of a grid with one row, and meant to cap
its batches. A wider search showed that other small grids pass ten as well, and that a manual batch can, which no cap would reach.

The study's *gauntlet* loads a graph cold, deletes its published pairs twice over, then their left vertices, then their right ones,
and puts everything back each time. We ran it at a ninth of the real size, so 22,222 updates stand for a manual batch of 200,000, and
58,000 or 87,000 for the most that the log hands to two or three diagonals. Counts are deterministic. For example:

```sh
cargo run --release -p roundhouse-matching --example study -- paths --edges 129595 --grid 1x3 --cell-mib 3 \
    --load-jobs 2 --cold --gauntlet 87000
```

The graphs are `couples`, `squares`, `paths`, `stars`, `scattered`, `wide`, `half`, `layers` and `popular`, each filling the grid to
100%, 60% and 30%. A result has one round more than its job has exchanges.

| grid (nodes) | updates a batch | most exchanges, engine of 59b03c1 | b9e9691 |
|---|--:|--:|--:|
| 1×3 (3) | 22,222 | **10** | 9 |
| 1×3 | 87,000 | **19** | 9 |
| 2×2 (4, 5, 8, 9) | 22,222 and 58,000 | 9 | 8 |
| 2×2, on nodes that do nothing else | 58,000 | **16** | 9 |
| 2×3 (7) | 87,000 | **10** | 9 |
| 2×3 (16) | 22,222 and 58,000 | **10** | 9 |
| 3×3 | 58,000 | **12** | 9 |
| 4×5, 5×7 and 7×7, the four sparsest graphs with a choice, at 6497f13 | 58,000 | | 9 |

## Two causes

**A cell mailed its news to itself.** It held each broken pair four times: for its row, for its column, and both again in its own
message. On one row, that and hearing it back took five eighths of the room for news.

**A pass of the hosts has a size.** One row's hosts take 194,000 guests, and a line hears only so many bids. Stars have three free
choosers for each pair that can be made, and after a cold load their bound is loose, so only a nearly maximal matching proves it. Each
further pass cost four exchanges.

| way out | outcome |
|---|---|
| Cap the batches of small grids | It needs to know what a delete will break, and cannot split a manual batch. Not built. |
| Run three nodes as one cell with copies | No rounds at all, for a third of the room. Not built. |
| Send the mate only to a vertex's home | A third fewer bytes at best, as each peer then needs a copy of its own. On paper only. |
| **A cell makes its own changes at once, and tells only the others** | 2.5 times the news in an exchange on 1×3, twice on 2×2, a sixth more on 7×7. |
| **Cells take turns at matching their own edges** | One exchange a turn, and a maximal matching after as many as the grid is long. |

Both are in **4b4418c**. Turns are the [diagonal](matching-diagonal.md) again, which lost to the hosts on quality. So a job takes them
only if its bound is at stake, more choosers are free than the hosts can take, and the grid is at most six cells long.

What we got wrong at first: a load left some new vertices unasked, since answers and news filled the channels. The *next* storm then
had to wait for those asks, and took 17 exchanges. More steps of draining did not help, because asks and answers share a channel. A turn
now asks before it matches.

## On clusters

At b9e9691 with `--round-delay 150ms`, on a busy machine. A script loaded `squares` with a million edges, deleted the published pairs
twice, put them back, and deleted their left vertices. It read the `rounds` of every batch. One node had 300,000 edges.

| nodes | 1 | 3 | 4 | 5 | 7 | 8 | 9 | 16 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| automatic batches, storms of 450,000 to 500,000: median / most | 1 / 1 | 6 / 8 | 6 / 8 | 6 / 8 | 6 / 8 | 6 / 8 | 6 / 8 | 6 / 8 |
| manual batches, every one of 200,000 updates | 1 / 1 | 7 / 8 | 8 / 8 | 8 / 8 | 8 / 8 | 8 / 8 | 8 / 8 | 8 / 8 |

`stars` on 3, 4, 7, 9 and 16 nodes, both ways, took 7 to 10 rounds at most. In the study the longest jobs on those grids are loads
whose pass is perfect, and which need two more exchanges to prove it.

## Misses

- **Ten is measured, and not proved.** The bound comes first, so a job that has not proved it after nine exchanges goes on.
- **A great storm takes seven rounds and a great load eight**, so the median passes six where most batches are such. Leaving out
  the weighing would save one, for [up to four points of quality](matching-storms.md#one-pass-in-which-all-choose).
