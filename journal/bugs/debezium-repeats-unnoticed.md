# Three kinds of repeated delete still ended a claim

> Area: connectors and the chart. Status: fixed.

**How it showed.** A tester of the connectors repeated the last records, and booked a load twice.

**Cause.** Only a lesser place made a repeat. But an update of the record's key is a delete and an insert at one place. An insert that waited for a unique index has a lesser place than the delete. And the tombstone of an unwrapped row has no place.

**Fix.** A delete is also a repeat if it has the moment of the live row's last change but another key, or if that row's insert waited for it. A tombstone right after its edge's delete is left out.

**Cost.** A remembered row takes 96 bytes, where it took 64.

Two more kinds were [mended later](debezium-repeat-outlasts-the-memory.md).

**Test.** `edges_and_claims_are_the_tables_whatever_is_repeated` in `inward/table/tests.rs` now has keys of the ends, inserts that wait, and unwrapped rows. `the_delete_that_an_insert_waited_for_…` is beside it.
