# `load` and Python maximised costs, made streets one-way, and split one name into two

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** Each of these ended with status 0, and with a result that looked sound:

- `--create matching --weight cost` gave each load its dearest carrier. Python did the same with `weight="cost"`, or with named tuples.
- A table of pgRouting or GMNS lost its ways back, as `reverse_cost` and `directed` were among the ignored columns.
- A name with an accent in its two Unicode forms became two carriers, so that one truck got two loads.

**Cause.** The mapping was checked only for which column is which, and not for what the graph then does with it.

**Fix.** The mapping is refused if a weight's name speaks against the graph's objective, or if a spare column may give directions. Each refusal names its flags.
`--one-way` and `--reverse-weight` read such tables. Names are compared in the form NFKC. [The words are now written once](../reading-users-files.md#one-list-of-words).

**Cost.** `load --check` of two million rows of names took 3.1 s of CPU with the comparison, and 2.2 to 2.3 s once the latest names were known by their hash. 0.3.0 took 1.0 to 1.5 s.
That compares a dev build with a release build on busy cores, where rows of numbers took 1.4 s against 1.2 s. `--verbatim-ids` leaves the comparison out.

**What is left.** A weight whose name is in no list, or has no name, goes by the graph's objective, which `load` prints.
Case and a last full stop are overlooked only in names with four ASCII letters in a row and no capital after a small letter, since codes differ in just their case.

**Across writes.** A name that is not in the form NFC is now refused, unless the ids are verbatim. So two writes cannot have the two forms of an accent. It costs a flag for those whose names are all decomposed.
Other twins have no usual form, as `ACME` is no less right than `Acme`. A client could find those only by reading all of the graph's names, which no route lists, and the contract forbids the cluster to take two texts for one vertex.
That case of `test_a_name_that_only_looks_like_one_of_an_earlier_write_is_refused` is expected to fail.

**Tests.** The cases in `python/tests/readings.txt`, which both programs run, and the rest of `test_readings.py`.
