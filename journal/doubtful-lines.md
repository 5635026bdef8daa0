# How `load` judges a doubtful line

> Area: clients and operators. Status: current. Summary: every rule by which `load` takes or refuses a line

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

## Formats and pipes

Parquet must not be compressed with Brotli.

Damage to Parquet may pass unnoticed unless the file has page checksums, as pyarrow writes with `write_page_checksum=True`.

`--create` makes its graph only once it has read a row, so an empty file creates nothing, and is an error.

Plain rows from a pipe are sent as they come. Gzip is checked to its end before any row is sent, so it is first copied to a temporary file, as Parquet is.

A pipe's last line must end in a newline, since a program that dies within `7,1234` leaves `7,12`. Otherwise the load fails before that line. `--no-final-newline` accepts it.

To notice repeats, a load of weights remembers its edges, in up to 72 bytes each. `--repeats last` needs no memory, so use it for a very large file or an endless pipe.

## Columns

| column | its usual names |
|---|---|
| the ends | `src`, `source`, `from`, `left`, `origin` or `load`; and `dst`, `target`, `to`, `right`, `destination` or `carrier` |
| the op | `op`, `operation` or `action`. Its values may be in any case, and `add` and `remove` count too |
| the weight | `weight`, but with costs `cost` goes first, and Python has you choose. Or, if it is the only other column of numbers: for a matching `price`, `value`, `score`, `profit` or `revenue`, and for routes and [costs](../docs/contract.md#costs) `cost`, `length`, `distance`, `duration`, `minutes`, `seconds`, `km` or `miles` |
| a capacity | any with the word `capacity`, beside a single column of vertices. Otherwise choose them with `--src` and `--capacity` |

A file without a header is read by position if it has two columns, or two and a weight, or lines that start with an op as in [the contract](../docs/contract.md).
So is one whose header names two vertices, such as `u,v`, `person1,person2`, `shipment,truck` or `userId,movieId`.

If a header could be misread, `load` stops before the first row, and says which flag settles it:

| the header | might be | add |
|---|---|---|
| `truck,slots` or `carrier,load` | capacities, or edges the other way round | `--src` with `--dst` or `--capacity` |
| `truck,shipment` in Parquet, of which the last was the index of pandas | edges the other way round | `--src` and `--dst` |
| `load,carrier,status`, or any spare column whose name is not known | rows of which some are cancelled | `--ignore status` if every row counts, or `--ignore-rest` for all such columns |
| `load,carrier,eur`, in a graph with weights | the weights | `--weight eur`, or `--ignore eur` |

Only notes, known numbers such as a price, and details whose whole name is like `name`, `date` or `city` [are passed over unasked](spare-columns.md). A word such as `deleted` or `cancelled` in a note or a detail ends the load at that row.
All these words are in [words.txt](../python/src/roundhouse/words.txt), which Python reads too.

Under a header with a column of ops, an op on one vertex has it in `src`, and other numbers need their own columns: `capacity`, `owner`, `ttl_ms` or `until_ms`.
In an edge list, the weight is the attribute `weight`, or with costs `cost`.

With `--owner COLUMN` the rows are [claims](../docs/booking.md). They are saved like any rows, and `matching --claims` then says which were granted.

## Weights, matrices and directions

A column whose name says otherwise is refused: `cost` or `minutes` where weights are maximised, and `score` or `similarity` where they are costs or lengths.
If it is meant as it is, state the graph's objective with `--objective`, which for betweenness is `min_cost`.
`--create matching` also refuses to pass over a column such as `price` or `cost`, until `--weight` or `--ignore` names it.

In a matching that maximises, a weight of 0, or one that six decimals would round to it, adds nothing. Its pair gets no edge, and loses one that it had. Such a row is refused if the graph has claims. A pair that is claimed while the load runs [keeps its edge until that claim ends](../docs/contract.md#fixed-deadlines).
A cost of 0 is an ordinary edge. No weight or cost may be negative, and no length 0.

`--matrix` reads a row for each left vertex and a column for each right one. If the first cell is empty or named like `load`, or with `--header true`, the first row and the first column hold the ids.
Otherwise both sides are numbered from 0. `inf` and `nan` stand for no edge, as a weight of 0 does, and so does an empty cell among ids. Each cell counts as a row, also for `--skip`.

A row is one edge. So in a graph of routes, a column such as `oneway`, `directed` or `reverse_cost` is refused until a flag says what it is:

| flag | the column has |
|---|---|
| `--one-way COLUMN` | `yes`, `true` or `1` for one way; `no`, `false`, `0` or nothing for both; and `-1` for only the way back |
| `--reverse-weight COLUMN` | the weight from `dst` back to `src`. In it and in `--weight`, a negative number then stands for no edge that way, as in pgRouting |
| `--ignore COLUMN` | nothing that matters, as each direction has its own row. `--ignore-rest` says so only of a table of OSMnx |

The first two need a graph with `--directed`. Each direction then counts as a row, also for `--skip`.

Betweenness is divided by the number of pairs of vertices. So the vertices without an edge that DIMACS or Matrix Market announce are inserted too, after the last row, and count as rows.
Python does the same for a NetworkX graph or a square sparse array. In other files, give each a line `insert_vertex,ID`.

Mend the row and do as it says, or add `--skip-bad-rows`, which leaves such rows out, names the first twenty and counts them all.
It still fails if every row is bad. After a bad cell of a matrix, or a bad way back, the advice is to load the whole file again.

## How Python reads its input

A forked process may go on using its parent's client, unless both would write under one `producer` that you have named.

- Columns and edge attributes are found by [the names that `load` knows](../docs/loading.md#columns). `src=`, `dst=` and `weight=` choose others, and `weight=False` makes every weight 1.
- A spare column whose name is not known raises, as in `load`, since it might mark rows as deleted. Pass `ignore=["status"]`, or `ignore=True` for all.
- A tuple's third field is its weight, unless it has a name such as `owner`. A pandas index that is named like an end counts as a column, and so do its other levels.
- Weights may have fractions after `create_graph(name, decimals=2)`, and then come back as floats.
- After `create_graph(name, objective="min_cost")` they are [costs](../docs/contract.md#costs), and the zeros that a sparse array stores are edges too.
- A NumPy array with at least four rows, and at least as many columns, is a [matrix](../docs/loading.md#matrices). With `matrix=True`, so is any other, a list of lists, or a pandas table with the ids as its index and columns. `create=` then needs `objective=`.
- `repeats=` says which of an edge's several weights counts, and lets an undirected graph take one-way edges. A directed graph takes each edge of an undirected NetworkX graph both ways.
- `objective=`, `one_way=`, `reverse_weight=` and `verbatim_ids=` do what [the flags of `load`](../docs/loading.md#what-the-weights-mean) do, and are needed for the same tables.
- Self-loops are left out, with a warning that counts them. In a graph of betweenness, the vertices without an edge of a NetworkX graph or a square sparse array are inserted too, as they count in the scores.

Input that could be read in two ways raises before anything is sent:

- two columns that are not named like vertices, a name such as `right` or `weight` in another's place, or spare numbers that may be weights;
- a column that is a dict or a set, or rows that begin with a table's index;
- a missing weight, one edge with different weights, or one vertex with different capacities;
- what may be a matrix: a pivot table, or a NumPy array of 2 by 3 or 3 by 3, or of 2 by 2 for a new graph or a matching with weights. Add `matrix=True`, or give an array of edges with `src="src", dst="dst"`;
- with `create=`, a matching's column that may hold costs, which needs `objective=`, or a sparse array with only one triangle, which needs `create_graph` first.

A write of up to 20,000 rows is atomic, or of about 9,000 rows of UUIDs, or 3,400 of the longest text ids. A larger one is sent in order, and an error's `saved_rows` says how far it came.
That is `None` if rows were merged, left out or doubled before they were sent. A mix of many kinds of update with ids of 20 digits may not fit the 1 MiB of a request, and then raises before anything is sent.
A write of no rows returns the client's last receipt for that graph.

`create=` makes the graph if there is none, with the [text ids](../docs/contract.md#text-ids), weights, decimals and directions that the edges need, and says what it chose. Without any edge it raises.
`create_graph(name, ids="text")` asks for text ids outright. If you create a graph without `ids`, and its first write is your `insert` of a NetworkX graph with names, it is made anew with text ids.

In such a graph a `UUID` or a whole number stands for its text, and every result has strings. Any other object raises `TypeError`, since two programs might spell it
differently. Give it a text first, as `networkx.relabel_nodes` can.
