# `demo | head` left five nodes running, and a refused claim could exit with 0

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** With its reader gone, the demo aborted without stopping its cluster. `load` and the reading commands aborted if
standard error was closed, and `claim --json` reported a refusal as a success.

**Cause.** `println!` panics on a closed pipe. And a closed pipe counted as success before the claim's outcome was looked at.

**Fix.** All commands print their remarks with the macros that `up` used already. The demo ends as on Ctrl-C, and a refusal comes
before a failure to print.

**Cost.** None.

**Test.** `test_a_closed_pipe_changes_nothing_that_a_command_does`, and the one after it, in `python/tests/test_first_steps.py`.
