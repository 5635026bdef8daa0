# `load` dropped the weights of lines of updates, and made claims of releases

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** With `--src` and `--dst`, `insert,1,2,30` was saved with the weight 1, without a word. With `--owner`, a row
whose `op` was `release` booked its pair.

**Cause.** Choosing the ends switched off the weight's usual column, and `--owner` overrode the column of ops.

**Fix.** The fourth field stays the weight unless it is chosen as an end. `--owner` is refused for rows that name their ops, as
`--delete` is.

**Cost.** None.

**Test.** `chosen_columns_change_neither_the_weights_nor_the_ops_of_updates` in `crates/tools/cli/src/load/tests.rs`.
