# From-postgres now and then copied a whole table again after a partition was made and filled in one transaction

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading, and then for certain with a commit that waits for a synchronous replica.

**Cause.** A commit is streamed a moment before others see it. The connector looked for the partition in the catalogue, did not find it, and took it for one that had gone.

**Fix.** The connector waits until a transaction that has altered the table can be seen, and then looks. [That also mends a wrong edge](alteration-streamed-before-it-shows.md).

**Cost.** The changes wait for as long as such a commit does, as they did for the audit that followed.

**Test.** `test_an_alteration_that_is_streamed_before_others_see_it` in `python/tests/packaged/test_postgres_ddl.py`.
