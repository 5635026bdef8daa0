# Ctrl-C on a pipe into `load` could save half a line as an edge

**How it showed.** In about one try of a hundred on busy cores, `67947,123456789012345678` was saved as (67947, 12), and the advice to `--skip` passed
over the true row. A tester found it, on real processes.

**Cause.** Ctrl-C also kills the program that writes, whose output then ends within a line. A last line needs no newline, so that was a row, and it
could be sent before the signal had come.

**Fix.** If plain text from a pipe ends within a line, `load` says so, and waits two seconds before it takes that line. A signal by then ends the load
before it.

**What is left.** If the other program alone dies, `load` gets the very bytes of a whole input without a last newline, which it has always taken. It
saves them, with that warning.

**Cost.** A load from a pipe without a last newline takes two seconds longer.

**Test.** `test_half_a_line_is_not_saved_if_the_signal_comes_just_after_the_end_of_the_pipe` in `python/tests/test_commands.py`.
