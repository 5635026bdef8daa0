# `load` saved the first of two columns that had the same name

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A file that came of a join had the header `id,name,id,carrier`. `--src id` took the first `id`, and so did the defaults for `src,dst,weight,weight`.
It said "`id` as left", and "Ignoring `id`".

**Cause.** A name was looked up by its first place. Python's client refused such a table already.

**Fix.** A column that was found by a name which another has too is an error, before any row is sent. It can be chosen by its position. Names that are not used may repeat.

**Cost.** None.

**Test.** `a_name_that_two_columns_have_chooses_neither` in `crates/tools/cli/src/load/tests.rs`.
