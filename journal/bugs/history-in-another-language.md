# A history of offers in another language was loaded as inserts

> Area: backups, the commands and Python. Status: fixed in part. Summary: `load` and Python saved the deletes of a column such as `Zustand` as inserts

**How it showed.** `load,carrier,Zustand` with the rows `1,40,neu` and `1,40,weg` left the edge in the graph, with status 0. `load` said only that it ignored the column.

**Cause.** Columns of states were known by English names and values alone.

**The first fix** refused an edge that came again with another word in an unknown column, by a table of 32 MiB. It missed a cancelled row that is listed once, and a state that is a number.

**Fix.** A spare column whose name is not known is refused before any row, until `--ignore` or `--ignore-rest` covers it. The table is gone.

**Cost.** Most wide tables need that flag once, and so do programs that load them.

**What is left.** A state in another language, in a column that is called just `note`, `name` or the like. [Refusing those too was tried](../spare-columns.md).

**Test.** `a_history_in_any_language_is_refused_before_any_row`, `test_a_row_that_nothing_tells_from_an_edge_is_refused`, and the cases in `readings.txt`.
