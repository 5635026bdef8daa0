# From-postgres now and then copied a whole table again after a partition was made and filled in one transaction

**How it showed.** By reading, and then for certain with a commit that waits for a synchronous replica.

**Cause.** A commit is streamed a moment before others see it. The connector looked for the partition in the catalogue, did not find it, and took it for one that had gone.

**Fix.** If a partition of the stream is not in the catalogue, the connector waits until that transaction can be seen, and then looks.

**Cost.** The changes wait for as long as such a commit does, as they did for the audit that followed.

**Test.** `test_a_partition_that_is_streamed_before_others_see_it_is_no_reason_to_copy` in `python/tests/packaged/test_postgres_ddl.py`.
