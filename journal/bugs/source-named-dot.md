# A backup with a source named `.` or `..` did not restore

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** On real nodes, `restore` ended with "there is no route". The edges were in by then, but no source was.

**Found by.** A tester of the operator's commands.

**Cause.** `restore` first asked for the source's version, with its name in the URL's path, from which such a name is dropped.

**Fix.** It saves the source as a new one, with its name in the query, and asks only if that is refused.

**Cost.** None.

**Test.** `sources_whose_names_are_dots_are_restored_and_so_are_those_after_them` in `tools/roundhouse/tests/operate/backup.rs`.
