# Three kinds of repeated delete still ended a claim

**How it showed.** A tester of the connectors repeated the last records, and booked a load twice.

**Cause.** Only a lesser place made a repeat. But an update of the record's key is a delete and an insert at one place. An insert that waited for a unique index has a lesser place than the delete. And the tombstone of an unwrapped row has no place.

**Fix.** A delete is also a repeat if it has the moment of the live row's last change but another key, or if that row's insert waited for it. A tombstone right after its edge's delete is left out.

**Cost.** A remembered row takes 96 bytes, where it took 64.

**What is left.** An insert that waited, and committed in the delete's millisecond, looks like a repeat of an earlier insert. It is told from one only if the row's change before the delete is remembered with a lesser place. Otherwise the repeated delete is applied, so that the edges end right.

**Test.** `edges_and_claims_are_the_tables_whatever_is_repeated` in `inward/table/tests.rs` now has keys of the ends, inserts that wait, and unwrapped rows. `the_delete_that_an_insert_waited_for_…` is beside it.

`a_repeat_that_reaches_back_beyond_the_remembered_rows_ends_no_claim` is expected to fail. To keep every row would take a file that grows for ever, and a start could not rebuild it from a topic that discards records.
To drop whatever is older than the forgotten rows would lose a long transaction's delete if its commit has an earlier time than a large one before it. To stop for good would cost all claims.
