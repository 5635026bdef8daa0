# A nested market came to rest at 0.68 of the best

**Found by** a tester of the matching.

**How it showed.** Loads fitted all trucks of their size or more, and larger trucks paid a little more. A third of the loads stayed free for good.

**Cause.** The grid rested after 24 jobs without a published gain, although it had work. And small loads kept large trucks that free loads had bid up to their whole worth:

- a move had to beat the load's other edges, but its choices were picked with a lead for spare places;
- after a failed move the load had the price of its second choice, so nothing called it again;
- it could not evict over a lighter edge;
- an invitation in every exchange took away its right to evict.

**Fix.** A grid with work and a wide gap goes on for up to 500 jobs. While it has no updates and is under nine tenths of its bound, the first three rules are lifted. The fourth is lifted in any job after one without updates.
Lowering the mover's price by two steps failed, as the spare places then rose by as much. Calling every vertex again and again reached only 0.80.

**Cost.** Such a graph runs more jobs before it rests.

**Test.** `a_nested_market_comes_to_rest_near_the_best`, where it reaches 0.988 or more.

**What is left.** The tester's case later came to rest at 0.76 again. In `Lockstep`, 20 of 160 random ways to cut the load into batches left under 440 of 500 loads matched.
The one that was traced rested after 20 jobs without an update. Letting the solver look without a limit before such a rest changed nothing.
`a_nested_market_comes_to_rest_near_the_best_wherever_its_batches_end` is expected to fail.
