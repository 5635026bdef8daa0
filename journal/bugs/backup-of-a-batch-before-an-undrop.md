# After an undrop, `backup --batch` gave another graph under the name

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** An outside test of the operator's tools found it. It had 100 edges where that batch had published 7.

**Cause.** The batch was compared with the graph's creation, and not with the start of its present life.

**Fix.** A batch before a chosen graph's undrop is refused.

**Cost.** None.

**What is left.** `backup --batch` has the graphs of now, so it leaves out one that was dropped after that batch. An archive has those.

**Test.** `test_a_backup_of_an_earlier_batch_has_no_graph_that_has_got_its_name_since`.
