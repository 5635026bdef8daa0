# From-postgres lost an edge that had two rows while its unique index was away

> Area: connectors and the chart. Status: fixed.

**How it showed.** The index was dropped, a row was inserted twice and deleted once, and the index was made again. The row was there, and its edge was not.

**Cause.** The connector asked every second whether there was such an index, and not whether it was the same one.

**Fix.** The position's stamp names the indexes. Postgres describes a table again before the first change that follows one to its definition, and the
connector then compares stamps before it saves anything. If no index has lasted, it reads the stream ahead, and looks for the row of each edge whose last
change is a delete. Only such a row stops it, so `REINDEX CONCURRENTLY` does not.

**Cost.** A query a second. After an index was replaced, the changes that were still to be applied are read twice, and their deletes are looked up.

**Test.** `test_it_notices_a_change_that_leaves_the_catalogue_sound` in `python/tests/packaged/test_postgres_stops.py`, and `test_postgres_audits.py` beside it.
