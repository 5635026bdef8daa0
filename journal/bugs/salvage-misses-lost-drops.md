# A salvage did not warn of a run on old copies that had lost only a drop

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A graph was dropped, and the log's disks went back to before that. The backup had the graph, and needed no `--accept-data-loss`, although a witness's folder was given.

**Cause.** A witness keeps one bookmark for requests, and one for creations and drops. The leader looked at both, and the salvage only at the first.

**Fix.** Both ask the same function.

**Test.** `a_salvage_warns_of_a_run_on_old_copies_that_has_lost_only_a_drop` in `sim`.
