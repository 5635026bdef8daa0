# A Python write failed with "module 'pandas' has no attribute 'DataFrame'"

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Two threads made their first writes at once, in a program that had not imported pandas.

**Cause.** Arrow imports pandas by itself. The other thread saw the module, which had no classes yet, and asked it for one.

**Fix.** A class that is not there yet matches no value.

**Cost.** None.

**Test.** `test_a_write_does_not_mind_that_another_thread_is_importing_pandas` in `python/tests/test_tables.py`.
