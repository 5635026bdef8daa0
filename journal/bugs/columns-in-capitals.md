# Columns that were named in capitals were saved in the wrong places

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `load` and Python's `insert` took `DST,SRC` for left and right, and `CARRIER,CAPACITY` for edges. `set_capacities` took `CAPACITY,ID` for a vertex and its capacity.

**Cause.** The check that two columns' names do not belie their order knew only small letters. Many databases export capitals.

**Fix.** It ignores case. Such edges are refused until their columns are chosen, and the capacities are taken as they are named.

**Cost.** None.

**Test.** `two_columns_whose_names_say_otherwise_in_capitals_are_not_taken_for_the_ends` in `crates/tools/cli/src/load/tests.rs`, and `test_names_in_capitals_are_heeded_too` in `python/tests/test_tables.py`.

Python's `insert` also took the rows of a table whose column `OP` said `DELETE`, which it refused in small letters. It now refuses both: `test_a_column_of_ops_is_heeded_in_capitals_too`.
