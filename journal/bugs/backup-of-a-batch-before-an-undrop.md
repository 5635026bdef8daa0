# After an undrop, `backup --batch` gave another graph under the name

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of the operator's tools found it. It had 100 edges where that batch had published 7.

**Cause.** The batch was compared with the graph's creation, and not with the start of its present life.

**Fix.** A batch before a chosen graph's undrop is refused.

**Cost.** None.

**A graph that was dropped later** was left out without a word, and a new graph of its name was given in its place, empty. That is refused too, by the drops and purges that the leader lists for archives.
To include it would take its cells, which a drop stops, and its last checkpoint is of a later batch. The cluster keeps only the last batch of any purged graph, so a later purge refuses a backup of all graphs even if the purged one was created after the batch.

**Test.** `test_a_backup_of_an_earlier_batch_has_no_graph_that_has_got_its_name_since`, and the test after it.
