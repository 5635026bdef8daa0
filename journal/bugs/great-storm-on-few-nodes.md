# Deleting 200,000 pairs on three nodes took over thirty rounds

> Area: the sampled matching, which is gone. Status: fixed in part.

**How it showed.** 200,000 loads with two carriers each lost their pairs in one batch. The result took 32 rounds on three nodes of 64 MiB.

**Cause.** A pass matches only as many loads as its solvers hold, which there is 32,000, and only a job's first pass used a second column of solvers.
Using it again was no help by itself: a vertex always went to the same column, so the same edges lay between the two each time.

**Fix.** A later pass uses two columns as long as there is enough left to fill both, and parts the vertices by other bits of their groups
each time. The last pass has one column, so that no edge is left between them. The batch now takes 28 rounds.

Still open: the rounds grow with the size of such a batch, by four for every 60,000 loads on three nodes. A cell's working memory bounds
what a round can carry, so only more nodes or more memory change that. The same goes for
[new bids](flood-of-bids.md). The two tests that ask for nine exchanges in full cells are expected to fail.

**Cost.** None.

**Test.** `deleting_200_000_pairs_on_three_nodes_takes_under_thirty_rounds` in `measures/matching/tests/rounds.rs`.
