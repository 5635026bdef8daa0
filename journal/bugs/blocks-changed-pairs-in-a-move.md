# Blocks made new pairs during a move

> Area: the matching. Status: fixed.

**How it showed.** After a move of a graph that had free loads beside spare places, the new cells had 1,641 pairs that the old ones had never published.

**Cause.** The job that imports a graph goes on until all copies have joined their homes. It granted no wishes, but it did settle bids, and three cycles are enough for those.

**Fix.** That job settles no bids either.

**Test.** `a_move_pairs_no_free_load`.
