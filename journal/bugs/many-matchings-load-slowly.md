# Many middling matchings loaded over 20 times slower than in 0.3.0

> Area: moves, growth and room. Status: fixed in part.

**How it showed.** On three nodes of 1 GiB, 200 matchings were created and given 16,000 lone edges each. Release 0.3.0 took 8 s. This one had come to graph 146 after 185 s, and that got 429 for over 30 s.
Such a graph takes 7.5 MB under the auction and 16.2 MB with the exact method, so the 200 fit only if nearly all have the auction.

**Causes.** There were three, and only the first had been guessed.

1. Every graph began with the exact method, and left it only for a refused write. Graphs move one at a time, in 0.5 to 0.75 s each.
2. A graph that had left came back after ten calm seconds, into the very room that it had freed. After 87 moves, only 3 of 13 sampled graphs had the auction.
3. Second replicas already went before any method. But a nearly full node gave up one every 0.5 s, and each such entry took the turn of the upkeep, which is what drops them. So no room came back until the last had been chosen.

**Fix.** A cluster of up to twelve graphs chooses methods as before. With more, a graph gets the exact method only while the graphs take at most half of the room, not counting the spare room or second replicas that would go (`memory/ample.rs`).
A creation counts each exact graph as at least 32 MiB, as graphs are often all created before any is loaded. A graph that was passed over gets the method once it is calm and has over 8,192 edges, by the real sizes.
Under manual batches a creation counts every graph as 32 MiB, so that runs agree. All second replicas that are in the way now go in one entry.

The seconds for the 200 graphs, and in brackets for the slowest write. The nodes shared four cores of a busy machine, and the fixed builds had the test profile. Rows of three runs were timed in turn.

| | each created and then loaded | all created first |
|---|---|---|
| 0.3.0 | 7.1, 8.2, 8.2 (0.1) | 6.7, 20.6, 9.1 (0.4) |
| before | 56 for 130 graphs (13.5) | 58 for 126 graphs (29.6) |
| ample room alone | 15.9 (4.7) | 21.8, 57.3 (23.1) |
| that with `--replicas 1` | 4.3 (0.1) | 4.8 (0.2), when 0.3.0 took 4.7 |
| both changes | 10.7, 11.8, 10.0 (1.9) | 12.4, 21.9, 14.5 (2.3) |

In the simulation, 60 graphs on nodes of 256 MiB took 35 to 38 moves, and now take at most one. Those nodes hold 88 such graphs, or 120 under manual batches, with the exact method or without it.
Before, graph 88 got 507 under manual batches if all were created first. Why no exact graph yielded there was not looked into.

| option | why not |
|---|---|
| Give up replicas down to 60% of a node, and not 80% | 8.4 s and 12.8 to 13.0 s, against 10.5 s and 11.6 to 11.7 s. That is no gain for fewer replicas |
| Move graphs off the method early (on paper) | A graph is loaded in 40 ms, so the moves would still fall behind |
| Move up to four at once (b2dfc8a3, with `TRIAL` set to `k53`) | In the simulation, 24 exact graphs that all grew waited 8.4 s in all, and not 9.6, with three more moves. Each refusal still waits for a whole move and its checkpoint. And admission and recovery count on one at a time |

**Cost.** A later graph of many has the auction for its first ten calm seconds, and keeps it while the cluster is over half full. Under manual batches it keeps it for good.
Of 40 such graphs, 10 were passed over, and all were exact within 25 s.

**What is left.** A write can wait about 2 s while second replicas go. Graphs that became exact in ample room and then all grow still leave one at a time, though none returns meanwhile.

**Tests.** `sim/tests/graphs/moves/many.rs`, where `exact_matchings_that_all_grow_together_…` is expected to fail.
