# `load --weight` took that column for a vertex too

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `900,1,40` with `--weight 1`, and without `--src` and `--dst`, was saved as the edge (900, 1). A tester found it, on real
processes.

**Cause.** The ends were guessed without a look at the columns that the user had chosen for something else.

**Fix.** If a guessed end is the chosen weight or op, `load` asks for `--src` and `--dst`. A column that is chosen as an end is no longer guessed to
be the weight. Python had both faults too.

**Cost.** None.

**Test.** `no_guess_makes_one_column_both_an_end_and_the_weight` in `crates/tools/cli/src/load/tests.rs`, and its namesake in `python/tests/test_tables.py`.
