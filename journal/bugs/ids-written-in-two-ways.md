# With ids in char(n), deletes were dropped, and the texts 7 and 007 were one edge

> Area: connectors and the chart. Status: fixed.

**How it showed.** The snapshot took the rows of a `char(10)` table, but their deletes never arrived. In a `text` column, deleting the row
'007' removed the edge of the row '7'.

**Cause.** The scan's cast trims the padding and the stream does not, and the unreadable old row was thrown away. Several texts were read as
one id, so a unique index did not make edges unique.

**Fix.** Padding is trimmed in columns of that type. An id may be written in one way only: without a plus sign or leading zeros and, from
2⁶³ up, either negative or unsigned, as the column's first such row had it. The position remembers that choice.

**Cost.** Ids with leading zeros, which used to be taken, are now bad records.

**Test.** `test_an_edge_is_one_row_however_its_ids_are_written` in `python/tests/packaged/test_postgres_stops.py`.
