# A forked Python process was told that its write was saved, and it was not

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A program made a client, wrote once, and handed further writes to a `multiprocessing` pool. Of 120, eight returned a receipt
and were never applied, and eight raised `Refused` and were. A claim's outcome could go astray in the same way.

**Cause.** The workers inherited the client's open connection, and its producer's name and `seq`. They sent different rows under one number,
and whichever read first took the 200. The documents said to make a client in each process, but nothing noticed if one did not.

**Fix.** Connections belong to the process that made them. A client without a given name takes a new one at its first write in another process.

**Cost.** None.

**Test.** `test_a_forked_process_shares_neither_a_connection_nor_a_producer` in `python/tests/test_faults.py`.
