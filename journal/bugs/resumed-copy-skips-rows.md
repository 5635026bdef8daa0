# A copy that went on after a crash skipped rows

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** 200,001 of 400,001 rows arrived, if the ends were `citext` from a schema outside the search path, or had been given another collation.

**Cause.** `ORDER BY` goes by the type, and `>` by the search path. And the last row's place means nothing in another order.

**Fix.** Both use the same operators. The stamp has the ends' collations, and the copy begins again if they change.

**Test.** `test_a_copy_that_goes_on_skips_no_row_in_any_order`.

**Cost.** A copy that 0.2.0 left unfinished begins again.
