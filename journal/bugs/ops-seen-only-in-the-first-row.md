# A column of ops was noticed only by its name or its first row

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** In `src,dst,kind` with the rows `upsert` and `delete`, `load` and Python's `insert` saved the delete as an insert. Python's `delete` took no notice of ops at all.
Two more of the kind: `set_capacities` swapped `max_capacity, carrier`, and half a line was saved if the pipe passed through `gzip`.

**Fix.** A column that is ignored unasked is watched in every row, and a delete in it is an error. Python finds capacities by the names that `load` knows. Any pipe must end in a newline.

**Test.** `a_delete_in_a_later_row_…` in `tools/cli/src/load/tests.rs`, the last two in `test_tables.py`, and `test_half_a_line_…` in `test_commands.py`.
