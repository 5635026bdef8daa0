# Python saved a frame that was grouped by `src` and `dest` as the edges (src, count)

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Nine trips from 1 to 2, grouped and counted, were saved as the edge (1, 9). Named tuples of `(src, dst, carrier)` with
`dst="carrier"` got the carrier's id as their weight. A tester found it, on real processes.

**Cause.** Both came with [an earlier fix](python-misreads-fields.md). It counted only those levels of an index that are named as an end, which
left "just two columns" to guess from. And it took a third field for the weight without asking whether that was chosen as an end.

**Fix.** If one level is named as an end, all count as columns, so the caller has to choose. A field that is chosen as an end is no weight.

A tester then found that this fix saved another level as an end if one was named by a number, as in `set_index(["src", 0])`: pandas looks
for a name before a place. The levels are now read from an index without names.

**Cost.** A level without a name counts too. So a frame such as `set_index("left", append=True)` makes now raises until `src` and `dst` are chosen.

**Test.** `test_no_level_of_an_index_is_passed_over_if_one_is_an_end` and the two after it, in `python/tests/test_tables.py`.
