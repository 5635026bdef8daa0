# A move charges no names for the updates that its count has missed

> Area: moves, growth and room. Status: fixed.

**Found by** following a lead of a tester of moves.

**How it showed.** Eight writers sent names of 128 bytes to nine nodes of 64 MiB. After the graph's move, the cluster was up to 102 to 111% full, in four of four runs. Nodes peaked at 61 MiB.

**Cause.** `update_bytes` took the dearest update without the names of its ends.

**Fix.** It gives them the longest names. In three runs the cluster was then at most 99% full, and took as many edges.

**Cost.** A graph with text ids needs more room to move while it is being written.

**Test.** `an_update_that_a_count_has_missed_may_bring_two_of_the_longest_names`.
