# A nested market came to rest at 0.68 of the best

> Area: the matching. Status: fixed.

**Found by** a tester of the matching.

**How it showed.** Loads fitted all trucks of their size or more, and larger trucks paid a little more. A third of the loads stayed free for good.

**Cause.** The grid rested after 24 jobs without a published gain, although it had work. And small loads kept large trucks that free loads had bid up to their whole worth:

- a move had to beat the load's other edges, but its choices were picked with a lead for spare places;
- after a failed move the load had the price of its second choice, so nothing called it again;
- it could not evict over a lighter edge;
- an invitation in every exchange took away its right to evict.

**Fix.** A grid with work and a wide gap goes on for up to 500 jobs. While it has no updates and its bound is over a sixteenth above its weight, the first three rules are lifted. The fourth is lifted in any job after one without updates.
Lowering the mover's price by two steps failed, as the spare places then rose by as much. Calling every vertex again and again reached only 0.80.

**Cost.** Such a graph runs more jobs before it rests.

**Test.** `a_nested_market_comes_to_rest_near_the_best`, where it reaches 0.988 or more.

**It came back.** The tester's case later rested at 0.76 again. In `Lockstep`, 20 of 160 random ways to cut the load into batches left under 440 of 500 loads matched.
The first guess was that the solver ran out of looks. Without a limit on those, nothing changed. A trace showed three other causes:

- Where the first batches had made the weights look like costs, the rest was solved on selections of edges. All loads selected the same large trucks, so a pass gained nothing, and the grid rested. The auction had had only 16 jobs.
  Now it begins again if the passes end with a wide gap that the switch cost does not explain.
  Without that last condition, a tester of the fixes saw a graph with a large switch cost take 540 batches to rest, and not 22.
- A search could go round in circles among a few loads, while others that could move were never called. Every vertex is now called every 32 jobs of such a search.
- The three rules came back at nine tenths of the bound, so markets stopped just above that. They now stay lifted while the gap is wide.

The sweep has 500 to 800 loads, five shapes of grid, eight rules of pay, and random batches.

| code | markets | the poorest rest |
|---|---|---|
| with the first of these fixes | 400 | 0.868 |
| with the second too | 1,000 | 0.907 |
| with all three | 400 of those 1,000 | 0.949 |

Letting a move evict for one step of gain in place of three was tried on the 18 poorest. It made 15 better and 3 worse, and was left out.
Each cause has a test in the matching's exchanges.rs, from `a_nested_market_comes_to_rest_near_the_best_wherever_its_batches_end` on.
