# A backup said that a held job keeps failing

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** While a job waited for the end of an upgrade, `backup` refused, and said only that the job keeps failing.

**Cause.** The graph's status has one flag for both.

**Fix.** Under format 15 the message names the upgrade too. The cluster's status says which it is. It costs nothing.

**Test.** `the_last_result_of_a_halted_graph_…` in `backup`.
