# A salvage into an archive's place succeeded, and `restore` gave the older archive

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of the operator's tools found it. 300 edges were salvaged, and 100 restored.

**Cause.** Only `backup` checked whether the place was an archive's.

**Fix.** `salvage` does too, and `restore` refuses a place that has both.

**Cost.** None.

**Test.** `test_a_salvage_and_an_archive_are_not_mistaken_for_each_other`.
