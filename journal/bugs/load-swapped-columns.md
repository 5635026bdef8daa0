# `load` saved carriers as loads from a file headed `right,left`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A file of two columns was loaded in their order, whatever they were called: `right,left`, `dst,load` or `load,weight`. Python refuses those.

**Cause.** The guess for two columns did not look at their names.

**Fix.** It is not made if a name says that the column holds something else. The error asks for `--src` and `--dst`.

**Cost.** None.

**Test.** `two_columns_whose_names_say_otherwise_are_not_taken_for_the_ends` in `tools/cli/src/load/tests.rs`.
