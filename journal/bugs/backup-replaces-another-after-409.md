# After S3's 409, one backup replaced another

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Two backups into one place both ended with status 0, on a model of S3 that answers 409 to a conditional write while another is under way.

**Cause.** If the conditional write of the manifest failed and no manifest was seen, the store was taken to know no conditions, and the write was repeated without one.

**Fix.** A conflict is tried again with the condition, for about 13 s. Any other failure ends the backup. The condition is left out only if the store has also refused the one on `backup.begun`, and such backups take turns as before.

**Test.** `python/tests/test_backups_conflicts.py`.
