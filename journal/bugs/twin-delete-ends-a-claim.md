# A twin's delete ended a claim, if an update followed

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** One transaction dropped the key, loaded duplicates, deleted them, added the key and set prices. The connector went on, and a load was booked twice.

**Cause.** In an audit, any later change cleared a deleted edge. That brings back the edge, but not its claim.

**Fix.** An update or a delete of an edge whose last change was a delete proves a twin, and stops the feed.

**Test.** `test_the_delete_of_a_twin_ends_no_claim_although_an_update_follows`.

**Cost.** None.
