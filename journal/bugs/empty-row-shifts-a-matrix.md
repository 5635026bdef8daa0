# An empty row gave a matrix's later rows other numbers

> Area: requests and claims. Status: fixed.

**How it showed.** pandas writes a row without any cost as `,,`. `load --matrix` passed it over without a word, so each later load got the costs of the one after it.

**Cause.** An empty cell was refused in a matrix without ids, for just this reason. But the reader of CSV drops a line of only empty cells before the matrix sees it.

**Fix.** The reader remembers the first such line, and a matrix without ids fails at the next row. Empty lines at its end do no harm, and are taken.

**Test.** `an_empty_row_of_a_matrix_gives_no_later_row_another_number`.
