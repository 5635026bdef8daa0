# Reading files and frames as people save them

> Area: clients and operators. Status: current. Summary: reading files and frames as people save them

A field test with public data found files that loaded with status 0 and gave a wrong graph. A column `Op` was ignored, so deletes became inserts. A blank
weight, or one in `Weight` or `price`, became 1. `carrier,max_capacity` became edges. Two stray quotes swallowed the rows between them. `007` and `7` merged.
Of a timetable's trips between two stops the last won, and only 3 of the top 10 stops were right.

All have one cause: what the reader did not recognise, it ignored. Now a column that it leaves out must not look like one that it needs, by its name or
by its first value. Where two readings remain, it stops and names the flag for each.

| question | chosen | not chosen |
|---|---|---|
| a spare column of numbers, in a graph with weights | It is the weight if it is the only one and its name suits the measure | Taking any would load timestamps, and maximise a `cost`. Refusing every spare column would break `src,dst,note` for no gain |
| `carrier,load` | Refused | It used to be read in file order. Going by the names would silently swap the sides of a graph that is loaded every day |
| `007` | Taken if the whole side is padded alike, which needs two numbers of state | Refusing all would refuse postcodes. A set of spellings would be exact, and grow with the file |
| stray quotes | An error if several lines of one record look like rows | A strict RFC 4180 reader misses two ditto marks, which make a valid field |
| repeats | A table of edges in the loader. Each row is sent with its edge's weight so far | Sorting first would end streaming, and `--skip` |

The first version took any pair of usual names for the ends. That would have loaded `origin,destination` of a table of shipments and trucks into a matching.
Such names now count only if no other column could be an end.

## Unknown names

Two misreads outlived all that: `truck,slots` became edges, and a row with `active` = false or `status` = cancelled became an insert. Each round of testers had
added words to a list of marks (`deleted`, `D`, `-`), and the next round found another.

| option | outcome |
|---|---|
| More words that mean a delete | Wrong for every word that is missing, in any language |
| Suspect a column by its values: flags, few distinct words, gaps | Misses `valid_to` = 9999-12-31. A pipe shows its values too late, and a small frame would raise where a large one of the same form does not |
| Take two unknown columns for ends if both repeat | A log of changes to capacities does that too |
| Trust a user who has given `--src` and `--dst` | Our own advice leads there, and says nothing of the other columns |
| **Lists of harmless names, and a refusal for any other** | A missing word costs one flag, and never a wrong graph. The header decides, so nothing is saved first. The watch over later rows and a second pass over the file are gone |

At first that held for every file, so most wide tables needed `--ignore-rest`, and so did nearly every program written for 0.1.0 with one. That is too high a price, so **the choice was reversed for unused columns**:
only those whose name or first value looks like a state are refused. A state in another language is then passed over, and named as ignored. NetworkX's attributes need nothing, as what a graph has is an edge.
`--create` used to make its graph before such a refusal, with numbers for ids, so the corrected command failed too. It now reads the header first.

That left a known way to a wrong graph, so **the refusal of every unknown column is back**. A flag is the smaller cost, and more names are now known as harmless.

## One list of words

`load` and Python each had a copy of the words, and the copies had drifted: only Python knew `<NA>`, and only `load` knew `until_ms`.

| option | outcome |
|---|---|
| Python calls the Rust code | The client would no longer be pure Python, and frames have types that a file lacks |
| Regular expressions in a shared file | The program has no engine for them, and the two languages' dialects differ |
| **A file of phrases, with four ways to fit a name** | Each side needs about twenty lines to read `words.txt`. The logic is still written twice, so both run the cases in `readings.txt` |

A table with `oneway` could have been read both ways unasked. But OSMnx has that column and also a row for each direction, and `F` means "false" or "forward" by the exporter. So the user says which it is.

## What it costs

`load --check` of ten million distinct weighted edges, on four busy cores, two runs each. The old program is a release build, and the new one has the dev profile.

| | seconds | peak MiB |
|---|---|--:|
| before | 5.2, 5.2 | 10 |
| now, with `--repeats last` | 7.6, 6.5 | 13 |
| now | 17.1, 14.7 | 517 |

A real load does not show it. Three million of those edges into one node on the same cores took 13.5, 14.0 and 13.4 s, and with `--repeats last` 13.8, 14.6 and 13.8 s.

## Where the time goes

Three million edges with prices in cents and skewed carriers, in the dev profile, on six cores that other work kept busy. The node is one of 4 GiB.

| | wall, s | the client's CPU, s | the node's CPU, s |
|---|--:|--:|--:|
| Polars only reads the CSV; the Parquet | 0.22; 0.08 | 0.32; 0.13 | |
| `load --create` of the CSV; the Parquet | 5.9; 6.4 | 4.5; 4.3 | 4.9; 9.0 |
| Python's `insert` of the frame | 6.1 | 0.9 | 8.9 |
| `load` of 100 rows; `insert` of them, once warm | 0.03; 0.007 | 0.008; 0.004 | |
| Python's `pairs`, 150,000; one `partner` | 0.15; 0.001 | 0.015; 0.0007 | 0.12; 0.001 |
| `load --check` of the CSV, which woke another thread for each row | 6.5, 5.6, 6.0 | 8.7, 8.1, 7.9 | |
| the same, counting on the reader's thread | 2.4, 2.8, 2.8 | 2.2, 2.6, 2.5 | |

Into one node, `load` and Python take as long, so the node is the limit. `load` still spends 14 times Polars' CPU on CSV, and would hold a large cluster to under a million rows a second.
Its profile is flat: the table of repeats takes about a seventh, splitting fields a tenth, and the queue a twelfth. The next step is to parse blocks of a file on several threads.

## Public data, and variants

A GTFS feed has no table of edges, so no choice of columns could load it. `load` now makes the edges itself. It keeps the fastest trip, since `--repeats` would have been asked for only after rows were saved.
That was tried on made-up feeds only, as were the taxi trips. Helsinki's streets loaded from CSV and from NetworkX, which showed that `create=` had dropped a directed graph's directions.

Of 101 variants of two small files, 56 gave the same graph, 21 were refused at the line or column in question, and 24 had other ids or rows and so another graph. Among those, `#DIV/0!` in a column of numbers had
made all its ids texts, and is now a bad row. Names that differ in case or in Unicode's normal form stay apart, as the contract says.

## What cannot be told

A state column with an unknown name, such as `Zustand`, was looked at again for a rule that needs no words. There is none that spares ordinary files. `1,40,neu` and `1,40,weg` differ from
`1,40,Bahn` and `1,40,Lkw` only in their words, so even the narrowest rule, one edge with two values of a column that has few, refuses every table of routes by two modes. And it misses a
row that is cancelled and listed once. That rule is [used all the same](bugs/history-in-another-language.md), since a refusal costs one flag. Otherwise a row is an insert, and `load` names the columns that it ignores.

Two columns without a header are edges, whatever they were meant to be, and a tall matrix of three is a list of weighted edges. A `note` that says "cancelled" is only a note.
