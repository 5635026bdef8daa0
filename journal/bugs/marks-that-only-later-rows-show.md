# Flags of deletes, headers of numbers and matrices were saved as edges

**How it showed.** `load` and Python reported success for rows with `deleted` = true or `D`, weights after a first `TBD`, pandas' header `0,1`,
a first line `n m`, a 3 by 3 matrix, two capacities of one vertex, and the rows after a second header in another order.

**Cause.** The reading was chosen from the header and the first row alone.

**Fix.** Ignored columns are watched in every row, in Parquet too (`watch.rs`). A first line of numbers is compared with the rows after it (`first_line.rs`).
Python looks at whole columns before it sends any row.

**What stays.** `0,1` `1,2` `3,4` is the same text with a header or without. Refusing every first line `0,1` would refuse most generated edge lists,
so it takes a second sign: no other id below 10, or no other vertex 0 and no weight below 20. Those limits are guesses, and were not measured on real files.
A pipe gets no such check, since its first row must not wait for the next. Three weighted edges in a file or in lists are too common to refuse as a matrix.

**Cost.** A NumPy array of two or three weighted edges needs `src=` and `dst=`. Parquet's ignored columns of text are now read. The time was not measured.

**Tests.** `a_delete_that_is_a_flag_…` and the five after it in `crates/tools/cli/src/load/tests.rs`, and `test_deletes_weights_and_matrices_…`.
