# Python dropped the weights of named tuples, and took a capacity for its vertex

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Named tuples of `(src, dst, minutes)` got the weight 1. Capacities with the columns `(trucks, right)` were set the other way round.
Rows of SQLite with `(weight, src, dst)` were saved in that order. A frame whose index was `src` was saved by its two other columns. Ids in `float32`
over 2²⁴ were saved rounded once the client knew a name. A tester found it, on real processes.

**Cause.** Rows with a field `src` were taken by names alone, `set_capacities` checked no names, and neither a row's `keys()` nor a frame's index was
looked at. Putting ids in place of names made Python's floats of a column, as Arrow does of a series of Polars.

**Fix.** A third field after the two ends is the weight, as in any tuple. Capacities' names are checked, `keys()` is asked, and an index that is named
as an end counts as a column. Floats are checked while their width is still known. Three fields of which two share a name no longer pass for a pair.

**Cost.** A column is converted once more if the client knows names. A third field that is no number now raises on a graph with weights.

**Test.** `test_each_field_is_saved_as_what_it_is` and the three after it, in `python/tests/test_tables.py`.
