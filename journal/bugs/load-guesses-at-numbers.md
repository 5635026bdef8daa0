# `load` guessed at numbers and columns with two meanings

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** `1.250` was saved as 1.25 beside decimal commas, a left vertex's capacity went to a right one, and the advised `--skip` spoilt sums.
- **Cause:** The first reading was trusted.
- **Fix:** Such files are refused with the flag that settles them. A load that needs `--repeats` advises the whole file.
- **Cost:** With decimals, up to 100,000 rows are read twice.
- **Test:** `numbers_with_two_meanings_are_refused`, `test_a_load_that_needs_a_rule_does_not_advise_skipping`
