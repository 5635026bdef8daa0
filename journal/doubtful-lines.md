# How `load` judges a doubtful line

These are all its rules for rows and numbers. [The manual](../docs/loading.md#rows-and-numbers) has the common cases, and [reading-users-files](reading-users-files.md) the reasons.

| a file may have | |
|---|---|
| any usual delimiter | A comma, semicolon, bar, tab or spaces. It and the header are found, unless `--delimiter` and `--header` say otherwise. A first line that two delimiters fit, such as `steel Acme 9,50`, needs `--delimiter` |
| titles, comments and empty rows | They are passed over, and `load` counts the titles and comments. A comment begins with `#` or `%`, and the last one before the rows may be their header. Two unknown words count as one if the rows look like capacities. Among rows of numbers, `#1,2` is a bad row, and does not give a new graph text ids. With text ids, `#rust,ann` under a header is a row. `# 5 dock,ann` may be either, and is a bad row until its first field is in quotes. A title that would make an edge of names is refused |
| a first line `0,1`, as pandas writes it | It may be a header or an edge, so it is refused until `--header` says which, unless a comment comes first. For pandas, add `--header true --src 0 --dst 1` |
| a first line with the counts, `n m` | Add `--header true`. Two numbers with a space between them are refused if they could be counts and no comment comes first. In a pipe that holds for a first edge such as `12 40`, so add `--header false`. With another delimiter they are refused only if the rows of a file agree with them |
| a first row without numbers, such as `TBD,TBD` or `A1,B2` | It is refused until `--header` says what it is |
| a dense matrix | Add [`--matrix`](../docs/loading.md#matrices). Three rows of three numbers, or only zeros and ones, are refused unless `--header false` says that they are edges. A taller matrix of two or three columns looks like any list of edges |
| a second header | It is a bad row, also in other words such as `dst,src`. For an edge with such names, quote only its first end. If its order is another, it ends the load even with `--skip-bad-rows` |
| any line ends, and UTF-16 | UTF-16 needs its byte order mark |
| weights such as `9.50` or `9,50` | The graph needs [decimals](../docs/contract.md#decimals). `--create` looks through the file, gives it as many as the weights need, and says so. Give `--decimals` for a pipe, if the first 100,000 weights are whole, or if all fractions are like `1.250` |
| other numbers as `900.00`, `1e+05`, Parquet's doubles and decimals | They must be whole and, except for decimals, below 2⁵³. An id that may have been rounded, such as `1.23457E+11`, is a bad row. So is `1.000`, without `--decimal-point`. In a graph with decimals, another weight such as `9.5` settles that too. `1.250` is likewise doubtful, unless you give `--decimals`, of at least 3 in a file with semicolons |
| leading zeros | Only if all ids of that side are padded alike, since `007` and `7` are one number |
| names, such as `JFK` or a UUID | The graph needs [text ids](../docs/contract.md#text-ids). `--create` gives it those if the first 100,000 rows have a name, or ids that are not padded alike, and says so. For a pipe, give `--ids text`. Spaces around a field are dropped, unless they are within its quotes |
| `#N/A`, `\N`, `NULL`, `nan`, `TBD`, `->`, `17.0` or `1.23457E+11` as a text id, or `Total` in the first column or among numbers | It is a bad row, unless it is in quotes or you give `--verbatim-ids`. `matching --pairs` quotes such ids |
| names that look the same | A name is a bad row if an earlier one of its side differs only in how an accent is stored, in the width of characters, in invisible ones or in spaces around it. For a name with a word of four letters, case and a last full stop count too. `--verbatim-ids` makes them two vertices. Names are compared with the file's first 3.6 million, and not with those that the graph has |
| a blank weight | It is a bad row. Without a column of weights, every weight is 1 |
| an edge with several weights, or a vertex with several capacities | `--repeats min`, `max`, `sum`, `first` or `last` says which counts. Without it the second weight ends the load: then load the whole file again. `sum` needs a column of weights, and rounds only the sum. Rows with ops apply in order |
| arcs of DIMACS of which only some have a reverse | An undirected graph takes them only with `--repeats`. A pipe is judged at its end |
| self-loops | In an undirected graph they are left out, and counted |
| rows within quotes | They end the load, as stray quotes would hide them. `--quotes false` reads quotes as ordinary characters, and `--quotes true` trusts them |
