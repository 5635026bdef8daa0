# Opening the folders of 0.1.0

**Today the new program keeps the old algorithms.** Each job has a *revision* in the log, jobs of 0.1.0 run again as they did, and new fields are
appended to the ledger. [docs/formats.md](../docs/formats.md) has the tests that guard this.

That keeps replaced code alive, and the sampled matching cannot leave while it holds. Commit 870176d4 has the other design: each copy of a cell converts
its old checkpoint and the log's tail with a frozen reader, and the log records the cluster's format, so that later releases are upgraded a node at a time.
Its own version of this note has the options and the figures. It is in the history and not in the tree, as it rewrites users' data and nobody
but its author has tried to break it. To bring it in, cherry-pick it and c40499da.
