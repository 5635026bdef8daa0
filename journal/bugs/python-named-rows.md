# Python saved a price as a load, and a table's index as its loads

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** The rows of `frame.to_records()` were saved as (index, src) with `dst` for a weight. Named tuples of `(weight, load, carrier)` or
`(right, left)` were saved in that order, though the same columns in a table are refused. Rows whose class does not list their fields, as with SQLAlchemy, raised `TypeError`.

**Cause.** The names of fields were looked for only on a row's class, and only `src`, `dst` and `capacity` were heeded.

**Fix.** Names are taken from each row, NumPy's records included, and pass the same check as a table's columns.

**Cost.** Rows that are not plain tuples or lists are gone through once more.

**Test.** `test_the_names_of_a_rows_fields_are_heeded` in `python/tests/test_tables.py`.
