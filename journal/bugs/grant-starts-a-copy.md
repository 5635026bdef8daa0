# A grant made from-postgres copy its table again, and results showed halves of transactions

> Area: connectors and the chart. Status: fixed in part.

**Found by** an outside test of the connectors.

**How it showed.** Every transaction moved one of 50,000 rows. After `GRANT SELECT (src, dst)`, results had up to 50,019 edges.

**Cause.** Two altered columns [may have traded names](traded-names.md), and weights are in no checksum, so they were all copied. A copy inserts the present rows while their deletes wait in the stream.

**Fix.** A trade changes no row, and can only mislead the changes that are yet to be saved. The audit looked their edges up already. It now compares their weights and [their columns' places](traded-ends-leave-a-weight.md) too, and only a difference leads to a copy.

**What is left.** A migration that rewrites the table and alters an end or the weight still leads to one, as the manual now says. [Nothing shows](../second-copies.md) whether it has changed any weight.

**Cost.** Where only the weight and another column were altered, the table is summed in place of the copy.

**Test.** `test_upkeep_of_several_columns_applies_no_row_again` in `python/tests/packaged/test_postgres_copies.py`.
