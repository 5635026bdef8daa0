# The archive misses the end of a dropped graph

**Not fixed.** Both were seen on real processes, and their causes only read in the code.

**Updates.** Write to a graph, and drop and purge it at once. In 8 of 9 tries the archive lacked the last acknowledged updates, and knew of no gap. The follower ends a graph that has vanished at the last batch that it has,
as if it had been dropped there. A purge should wait for the archive, or the follower should record that the graph's end is unknown.

**Results.** Claim a pair, and drop its graph at once. In 4 of 4 tries `history` had the claim and not its grant. The follower stops copying the results of a dropped graph, and `history` does not warn of a missing end.
A restore of that batch has the claim.
