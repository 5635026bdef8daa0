# After the restore of a named batch, from-kafka ran on with an edge that had been deleted

> Area: connectors and the chart. Status: fixed.

**How it showed.** `backup --batch` named a batch that the source had left behind. The topic then discarded its oldest records, a delete among them. On the
restored graph the connector began at the oldest that were left, said nothing, and the edge stayed.

**Cause.** Such a backup [lacks the positions](backup-is-silent-about-lost-positions.md), and only the commands warned of that. To a client, the restored graph had never had a source.

**Fix.** The backup holds each of those sources with a position that says it is lost. A connector cannot read that, and ends with its words. Any other client's first write gets 409.
The positions themselves are still not there: the ledger keeps them only for its newest batches, and a backup reads the log as the relays do, without them.

**Cost.** To go on with such a graph, an operator must first delete the source. Backups that earlier programs took are as they were.

**Test.** `test_a_backup_of_a_batch_that_a_source_has_left_behind_says_so` in `python/tests/test_backups.py`.
