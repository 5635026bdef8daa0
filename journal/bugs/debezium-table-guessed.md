# from-kafka guessed what Debezium's table is like

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** A repeated delete ended a claim. A stop was forgotten once its record had been compacted away. `--rejects` set deletes aside. A second snapshot kept the edges of rows that had gone.
Unwrapped rows had no checks, and with a schema their deletes were inserts. Five more wrong graphs were known.

**Cause.** It inferred from the records what they cannot show.

**Fix.** [A design that does not guess](../debezium.md). Each stop is saved with the position.

**Test.** `edges_and_claims_are_the_tables_whatever_is_repeated`, `records_that_belie_the_operator_or_hide_deletes_stop_the_feed`, `unwrapped_rows_need_a_trusted_table_and_a_key_of_the_edge`,
`test_repeated_records_end_no_claim_although_a_restart_comes_between` and `test_a_doubt_about_the_table_outlasts_its_record`.

**Cost.** Every such feed needs `--trust-table` or `--row-key`. With the first, a start reads up to 400,000 records again, and each record is parsed twice.
