# A delete from before the copy ended a claim on the newer row

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the clients, by reading the code.

**How it showed.** A row was deleted and inserted again after the feed had begun, and before the copy read it. Its edge was claimed during the copy. The stream then brought the old delete.

**Cause.** The stream begins before the copy. Its repeated insert brings back the edge, but not the claim.

**Fix.** Until the stream has got to the last scan's mark, a delete whose row is in the table becomes that row's insert.

**Test.** `test_a_delete_from_before_the_copy_ends_no_claim_on_the_newer_row`.

**Cost.** One lookup for each such request. If a copy is broken off, a claim also outlasts a delete and a new insert of its row from before the copy goes on.
