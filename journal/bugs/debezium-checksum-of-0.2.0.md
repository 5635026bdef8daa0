# --row-key refused a feed of 0.2.0 whose topic had discarded only dead rows

> Area: connectors and the chart. Status: fixed.

**How it showed.** A tester of the connectors upgraded such a feed, which 0.2.0 went on with.

**Cause.** The checksum of rows had changed, and the old one was ignored. Without one, only a whole topic will do.

**Fix.** `old_sums.rs` computes the checksum of 0.2.0 while the topic is read again. If it is the position's, no live row is missing.

**Cost.** A second temporary file during the first start.

**Test.** `test_it_goes_on_from_a_position_of_0_2_0[tracked-True]` and `test_a_position_of_0_2_0_shows_that_a_live_row_is_discarded`.
