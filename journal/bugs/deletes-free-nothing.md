# Deleting 50,000 edges of a full cluster freed nothing

> Area: moves, growth and room. Status: fixed.

**How it showed.** Three nodes were full at 880,000 lone edges. Three batches after 50,000 had been deleted, putting one back got 507.

**Cause.** A cell is charged for the gaps that vertices leave, and closed them only once they were a sixteenth of its records.
Inserts would have filled them, but a full cluster takes none.

**Fix.** A job that brings a cell no more than half as many inserts as deletes closes the gaps once they are a 1,024th of its records.

[A later fix](room-back-a-batch-late.md) has every job do so.

**Cost.** Such a job may visit all of the cell's edges, where it used to be short.

**Test.** `the_room_of_a_few_deletes_comes_back_in_a_cell_that_takes_no_more_inserts` in the matching.
