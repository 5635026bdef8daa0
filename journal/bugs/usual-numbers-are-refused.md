# Matrices and scores of 0 were refused, and other refusals named the wrong cause

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A matrix of costs was told to be pairs or triples, and a score of 0 ended a load. `-0.8` and `$950.50` were called "not a whole number". An empty file created a graph, with ids and weights that no row had chosen.

**Fix.** `--matrix` and `matrix=` read a matrix. Negative numbers, signs and totals each have their message. A graph is created only once a row has been read, from a pipe too.

A graph stores no weight below 1, so a 0 had to become something else:

| option | outcome |
|---|---|
| The least weight | Scores of 0, 1 and 2 would give a wrong matching |
| Leave the row out | A pair whose score falls to 0 would keep its old one |
| Delete the edge, unless the graph has claims | The total is exact. But a claim that was granted after that check was ended |
| `decline` with an owner that nobody is | It spares claims, but replaces a block that the pair may have |
| **`withdraw` the edge, unless the graph has claims** | The cell decides. A claim that comes in between stays, and its edge goes when it ends |

A load whose every score is 0 thus gets no pair, which is what the manual says of a 0. With costs it would get one.

**What is left.** OR-Library's files, which wrap a matrix's rows, are told to be given a line for each row.

**Tests.** `test_readings.py`, `a_matrix_is_read_by_its_ids_or_by_its_places`, and the cases in `readings.txt`.
