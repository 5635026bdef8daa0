# `load` succeeded although its graph did not show its rows

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** After a drop and a create, it went on into the new graph. With `--skip`, `--wait` returned at once if no row was left to send.
- **Cause:** It sent no `graph_id`, and waited only for its own last receipt.
- **Fix:** It sends the id, and without a receipt waits for all that the graph has saved.
- **Cost:** One more call before the first row.
- **Test:** `test_a_load_does_not_go_on_into_a_namesake`, `test_a_resumed_load_waits_for_the_rows_that_it_skips`
