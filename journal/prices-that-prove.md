# Prices that prove the bound

> Area: the matching. Status: current. Summary: how readers get the prices that prove a bound, though the auction has moved on

A reader should be able to check `upper_bound` from the edges and one price for each carrier. For the exact solver that is easy: it has just those prices when
its job ends. The auction has not, for four reasons.

- Its bound is that of a *cut* two exchanges before the job's end, and the auction has gone on since.
- It is the least over all the job's cuts, and over all jobs since the last update.
- It is the least of several kinds: the dual values, the best of sixteen thresholds on them, every place at the heaviest weight, every load at that, and a gathered graph's solution.
- A carrier's dual value differs from cell to cell, by each one's raise, and with costs it is on a shrunken scale.

The last two are no obstacle. Take the greatest value that any cell has for a carrier. It covers all that carrier's edges, and counts no more than the raises together.
Each kind of bound then has a `Tariff`, which turns such a value into a price. A claim that has just ended gives its carrier the heaviest weight as its price, which the bound has allowed for.
The first two mean that the right prices are gone when they are wanted.

## Options

None of the first four was built, so they have arguments and no figures.

| option | why not |
|---|---|
| give the prices that the cells have now | A bid can raise the contract's sum by a step, so nothing says that they prove a bound of two exchanges ago. Cells also apply the open batch as it arrives. |
| add up the bound again after the job | It costs a manual batch two more rounds, loosens bounds that earlier cuts had proved, and may lose 2+ε. |
| keep all prices in the view | Every bid and raise would be written to disk, in every stream, for a route that few call. |
| an undo list in the cell | It needs a hook on every edit of a record, and memory for all carriers that full clusters do not have. |
| **copy the prices after a step, when they may be wanted** | chosen |

A copy is one pass over the cell's carriers into a temporary file, and takes 32 KiB of memory. The cell names the step whose copy proves its bound, and the others are dropped.
Copies are made in three cases.

1. **No other job need follow:** under manual batches, and from the second job without updates on. These copies go into checkpoints, so a resting graph has prices after a restart.
2. **A reader has asked** within the last three jobs. The gateway asks all cells until they have one batch in common. So a busy stream pays only while somebody reads.
3. **The exact solver is between jobs,** and a reader asks.

The first job after a move runs a published batch again, with another bound. We first hid its prices, and counted on the next job. But a graph that is spread at rest gets none,
so the route answered 503 for good. Forcing a job would have let a move change pairs. So exports carry the old cells' prices, and the new cells serve those until their next job.

A list is sorted by the view's own code when it is first read. The gateway merges the lists of one column at a time, and holds about a thousand prices.

## What changed in the cells

From format 17 on, a grid does not rest on a bound whose prices were not kept. The first job that keeps prices starts its bound afresh, and `unfinished` stays true until then.
That is up to two more empty jobs after an update, in a graph that would have rested at once. No job takes more exchanges for it, unless it must prove 2+ε anew.

Every result of the matching's tests in `Lockstep` is now checked: one that may be the last must have prices, and any prices must prove the bound.

## What is left

- **The auction breaks P10 even at a switch cost of 0.** We had guessed that reporting 0 would make it true. But a result may show a chain of evictions half done, so a connected part loses weight.
  The checker found 87 such parts in 82 consecutive results of `calm --nodes 5 --seed 3 --seconds 15 --depots 0 --loads 6000 --spread-from 10000 --rides`, one of them a pair of weight 1,083 that gave way to nothing.
  Only a negative switch cost would be true. To hold such parts back, the cells would have to follow each chain across the grid before they publish. [The filter](filter.md) now does that.
- A graph that had rested since before the upgrade had no prices. The upgrade now makes a new result, and the tests of old folders read the prices of every matching.
- On a shrunken scale the auction's prices are stretched with its bound. They prove it, but say little about costs.
- `cost_bound` is `cost` less the gap of the bound. That is near for an exact result, whose gap is at most the switch cost for each pair. Otherwise, with a huge `unmatched_cost`, it is often 0.
