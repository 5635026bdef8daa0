# A history of offers in another language was loaded as inserts

**How it showed.** `load,carrier,Zustand` with the rows `1,40,neu` and `1,40,weg` left the edge in the graph, with status 0. `load` said only that it ignored the column.

**Cause.** Columns of states were known by English names and values alone.

**Fix.** An edge that comes again with another word in an unknown column is refused. All values with a digit count as one word, so bids' numbers and dates pass.
`load` keeps the edges in a table of 32 MiB, where a newer one may take an older one's slot. An exact table would grow without end on a pipe.

**Cost.** A table of routes by two modes needs `--ignore` or `--repeats`.

**What is left.** A cancelled row that is listed once looks like any other, and so does a state that is a number. Parquet's lists and nested optional columns are not read. At first its booleans, times and numbers were not either.
An id without a digit counts as a word. A pandas column of times, empty for the live rows, was passed over at first, and is now refused as in CSV.

**Test.** `an_edge_that_comes_again_with_another_word_ends_the_load`, `test_parquet_and_csv_agree_on_an_edge_that_comes_again`, and `test_an_edge_that_comes_again_with_another_word_is_refused`.
