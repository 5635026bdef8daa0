# An interrupted `load` said that no later row was saved, when a whole request was

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of the clients.
- **How it showed:** After Ctrl-C, 14,563 more rows were saved than it said. Its advice, `--skip` without `--settle`, applied them twice, and a repeated `delete_left` ended a booking.
- **Cause:** A request that had been sent early became the current one. A signal during the wait for its successor returned at once, without finishing it or noting a doubt.
- **Fix:** Both ways out of the loop finish that request, or report it as in doubt. `restore` sends early too, but promises no count, and a second run sends everything again.
- **Cost:** The load may end up to two seconds later.
- **Test:** `test_a_load_that_is_stopped_while_it_reads_counts_the_request_that_it_sent_early`
