# Ctrl-C on a pipe into `load` could save half a line as an edge

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** In about one try of a hundred on busy cores, `67947,123456789012345678` was saved as (67947, 12), and the advice to `--skip` passed
over the true row. A tester found it, on real processes.

**Cause.** Ctrl-C also kills the program that writes, whose output then ends within a line. A last line needs no newline, so that was a row, and it
could be sent before the signal had come.

**Fix.** A pipe's last line without a newline is an error, and `--no-final-newline` accepts it. The first fix waited two seconds for a signal and then
saved the line, which did not help when only the other program died.

**Cost.** A script that pipes text without a last newline needs the flag.

**Test.** `test_a_pipes_last_line_without_a_newline_is_saved_only_on_request` in `python/tests/test_commands.py`.
