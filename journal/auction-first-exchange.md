# What a job's own result can show

> Area: the matching. Status: current. Summary: getting a batch's first repairs into its own result

**The problem.** A result of the auction is the cut before its job's first exchange, since totals need a row and a column. Three misses came from that:

- Pair wait p99 was 1.6 to 1.7 s at 150 ms a round, where 1.5 s is the target.
- A batch that lowered a capacity took three exchanges. In the weighted workloads every batch does.
- A storm that took every pair of `dense` had no result for five or six exchanges.

Figures are from `study` with `--auction --edges-per-update 667` on 7×7 cells, one seed, unless they say otherwise.

## Changes that a whole column knows

| option | why not, or why |
|---|---|
| Publish the cut after the first exchange, and have a cell of each row report its share to the leader | It would show evictions too. But the leader would wait for √N reports and add up summaries that it must not understand. Not built |
| Totals from all cells to all, in jobs of one exchange | Three hops of freshness for five. But 300 cells would send 90,000 messages an exchange. It may suit grids of up to 8×8. Not built |
| Keep the partner's id in every copy of a carrier, so that a column knows whom it evicts | A tenth more memory at the real size. Not built |
| **Add to the cut what the column's messages alone decide** | Chosen: free loads that win spare places, and the pairs that a cut capacity ends. It needs 8 bytes in some bids |

A load or a carrier that the batch's claims name is left out, as a grant could undo the same pair twice.

A fleet's vacated places count as too many until they are back. So they are named first among its surplus. Otherwise one such fleet among thousands would cost nearly every job its third exchange.

## Guessing

A cell hears whether a new carrier is free only after two exchanges, and its load used to wait for that. Now the load is called at once, and a cell offers an unknown carrier as a guess.

The first version ranked a guess like a spare place. On `dense` that sent loads after carriers that others took, and those that waited for a fourth result rose from 0.3% to 4.5%.
A guess now counts only if no cell has a sure offer.

Of the waits that their own result does not end, these shares need a third result, and a fourth:

| | `dense`, 5M edges | `wide`, 500,000 |
|---|--:|--:|
| before | 52%; 0.3% | 98%; 5.4% |
| early wins | 28%; 0.1% | 73%; 0.2% |
| and guesses | the same | 13%; 0.0% |

**A wrong guess.** We took the p99 for a fourth result, and looked for why 1% of the loads need one. It is the third: a freshness of 0.95 s and two jobs of 0.33 s.
So the target needs 97% of the waits to end with the second result. Most of the rest are loads that evict, and those cannot be shown early. Making them prefer a spare place at any price
changed nothing. What is left is to take 0.1 s off the three jobs' work.

## Mending a storm inside each cell

A cell that has lost pairs still holds both ends' places. So the old pairs are a random partition of the vertices, and each cell can solve its part with no message.
On 7×7 cells of `dense` a load has two edges in its part.

| after a storm of every pair | exchanges to the first result | its share | exchanges to 0.90 |
|---|--:|--:|--:|
| before | 6 | 0.57 | 12 to 14 |
| greedy, the fewest rivals first | 3 | 0.50 | 11 to 13 |
| the flow solver | 3, and 2 on 3×3 cells | 0.52 | the same |

Taking every edge that it could cost a small graph two more exchanges to 0.90, as poor pairs must be undone by evictions. So an edge that is not worth its ends' prices is taken only up to 9/16 of the cell's pairs.
On 17×17 cells a part has too few edges to prove 2+ε by itself.

## Sweeps in a storm

Each eviction pays for eight loads to bid afresh. In a storm that was half of the traffic, and it kept free loads from their turn.

| sweeps may use | share after one more job, and two | MB for 24 jobs | from a load to 0.98 |
|---|--:|--:|--:|
| all of the quota of calls | 0.68; 0.82 | 238 | 13 jobs |
| a quarter | 0.72; 0.85 | 194 | 21 |
| none | 0.74; 0.87 | 109 | not in 30 |
| **what is left of a quarter, and all at rest** | 0.73; 0.85 | 181 | 20 |

Neither a cap on the calls, nor leaving a flood of free carriers unanswered, saved over a fifth of the first jobs' bytes, and both were dropped.

## A storm's job in two exchanges

On 7×7 cells mending restores 0.46 of the pairs, and the proof needs 0.48. That cost the heaviest job a third exchange, or a fourth and a fifth on a grid that had been at rest.
But a column hears of the carriers that are given back in the same exchange as it hears the bids. So the judges now take those for spare, and a win of one is early.
A cell that is short of its share bids for that many loads at once, on the guess that the other cells' carriers are free. The first result has 0.51, after two exchanges.

0.90 still takes 12 exchanges, and 0.95 takes 26. Half of the pairs are chosen among two edges of a load, and the last free carriers are those that few loads can take.

## A fuller first result

The target for a storm's first result is 0.90. Three ways to fill it were tried with 500,000 edges on 4×4 cells, and one seed. Their code is in 202903eb.
Entries are the first, second and fourth results, as shares of the last one before a storm of every pair.

| | `dense` | `weighted-dense` | `market-rush` | `market-highways` |
|---|--:|--:|--:|--:|
| as it is | 0.62, 0.84, 0.91 | 0.57, 0.74, 0.83 | 0.68, 0.82, 0.92 | 0.66, 0.84, 0.95 |
| mending takes every edge that it can | 0.69, 0.81, 0.89 | 0.66, 0.73, 0.83 | 0.69, 0.82, 0.89 | 0.66, 0.78, 0.94 |
| all loads bid on a guess, and three times as many may win early | 0.73, 0.75, 0.91 | 0.68, 0.74, 0.83 | 0.79, 0.84, 0.90 | 0.76, 0.91, 0.95 |
| both | 0.73, 0.76, 0.90 | 0.69, 0.75, 0.83 | 0.80, 0.83, 0.89 | 0.76, 0.86, 0.95 |

None was kept. Guessing gains a tenth in the first result, but its poor pairs cost up to 0.09 in the second, and 0.02 in the fourth.
Nor can 0.90 be reached that way. In its own job a load can be paired only within the one column that holds its place, so it sees a quarter of its edges here, and a seventh on 7×7 cells.
