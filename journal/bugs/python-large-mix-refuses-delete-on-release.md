# A large `apply` refused `delete_on_release`

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the fixes to the tools.
- **How it showed:** A large mix of updates raised "is no update", where a small one was saved.
- **Cause:** A mix that is too large for Arrow goes as CSV, and the table of each op's fields lacked this op.
- **Fix:** The table has it, and so has every op that the gateway reads.
- **Cost:** None.
- **Test:** `test_a_large_mix_may_have_delete_on_release`
