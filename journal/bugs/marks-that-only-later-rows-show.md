# Flags of deletes, headers of numbers and matrices were saved as edges

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** `load` and Python reported success for rows with `deleted` = true or `D`, weights after a first `TBD`, pandas' header `0,1`,
a first line `n m`, a 3 by 3 matrix, two capacities of one vertex, and the rows after a second header in another order.

**Cause.** The reading was chosen from the header and the first row alone.

**Fix.** Ignored columns are watched in every row, in Parquet too (`watch.rs`). A first line of numbers is compared with the rows after it (`first_line.rs`).
Python looks at whole columns before it sends any row.

**The second fix.** At first `0,1` was refused only on a second sign, such as no other id below 10, to spare generated edge lists. That left wrong graphs,
as `0,1` `1,2` `3,4` is the same text with a header or without. Now whatever has two readings is refused, with the option that settles it: `0,1` in files and pipes,
a first row such as `TBD,TBD` or `A1,B2`, and three rows of three numbers. A column that may have weights after a `TBD` is searched before any row is saved.

**The third fix.** `n m` with a space between is refused whenever it could be counts: m is from 2 to n², and no id passes n, which a pipe cannot be asked. Such a first edge in a pipe now needs `--header false`.

**What stays.** Counts with a comma or a tab that are wrong or come from a pipe, and a matrix of two or three columns with any other number of rows, are the very bytes of plain edges.
Refusing those would refuse every file without a header, `printf '15,43\n' | roundhouse load -` too. `test_numbers_in_the_very_form_of_plain_edges_are_refused` is expected to fail.

**Cost.** A NumPy array of two or three weighted edges needs `src=` and `dst=`. Parquet's ignored columns of text are now read. The time was not measured.

**Tests.** `a_delete_that_is_a_flag_…` and the five after it in `crates/tools/cli/src/load/tests.rs`, and `test_deletes_weights_and_matrices_…`.
