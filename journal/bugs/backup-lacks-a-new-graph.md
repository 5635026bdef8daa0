# A backup of all graphs lacked one that existed at its batch

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `backup --batch 3` waited, a graph was created and loaded in batch 1, and the command succeeded without it.
Without `--batch` that happened behind a slow job. A graph named by `--graph` that was younger than the batch was left out without
a word too.

**Cause.** The graphs were chosen before the batch was known, from a board that even a deposed leader would give.

**Fix.** Once the batch is closed, the command reads the board again from a leader that has proved itself, and starts over if a
graph is missing. While it waits, it starts over as soon as one is created. A named graph that did not exist yet is an error.

**Cost.** One more call between nodes, `GetPlacement`.

**Test.** `test_a_graph_that_is_created_while_a_backup_waits_is_in_it` in `python/tests/test_whole_backups.py`.
