# `restore --again` put a connector's position back

> Area: backups, the commands and Python. Status: fixed.

**Found by** a reader of the code.

**How it showed.** After a restore, a connector moved its source on without any update. `restore --again` then ended with 0, and the source was back at the backup's position.

**Cause.** Only a request with updates took away the mark by which a restore knows its own work.

**Fix.** So does any request that moves or deletes an existing source. `--again` then refuses that graph, and changes nothing.

**Cost.** None.

**Test.** `test_a_second_restore_puts_no_position_back` in `python/tests/test_whole_restores.py`.
