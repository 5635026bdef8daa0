# A transaction that MySQL had compressed lost changes

> Area: connectors and the chart. Status: fixed.

**How it showed.** One transaction inserted three rows, deleted the second and updated the third. The graph kept three edges. The records were written after Debezium's source.

**Cause.** A place was the file, `pos` and `row`. Under compression all statements of a transaction share one `pos`, and each counts its rows from 0. So a later statement passed for a repeat.

**Fix.** `row` orders nothing, and changes at one place are applied as they come. That alone would let the repeat of a delete and an insert end a claim. So:

- Once a later place has followed a row's change without a gap, any further change of that row at the earlier place is a repeat.
- Until then, a change that removes an edge stops the feed if its row has had the very same one at that place. A repeat and a transaction that does it twice give the same bytes. `--replay` goes on.

The same holds for Oracle and SQL Server, whose places are not unique either.

**Cost.** A new, rare stop. A remembered row takes 8 bytes more. Debezium before 3.4 is said to write a negative `pos` under compression, which counts as no place.

**Test.** `inward/table/shared_places.rs`.
