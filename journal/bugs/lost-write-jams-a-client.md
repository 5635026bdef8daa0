# After a forced recovery, a running client got 409 for ever, or a false `HistoryChanged`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A forced recovery lost a client's last write, and every later write of that client got 409. A `load` that met this advised
`--skip` for rows that were gone. After a second recovery, from disks that had missed the first, the client failed with `HistoryChanged`.

**Cause.** The cluster expected the lost request's `seq` again, and the client was one further. And a bookmark counted the recoveries that the surviving log had been through,
so two histories could both count one.

**Fix.** A producer with a random name takes a new one when the refusal names an earlier `seq` than its last. That one call fails, and says that earlier writes were lost.
`load` says to send all rows again. A bookmark now has the recovery's number from the configuration.

The first fix sent the request again at once. That hid the loss from the one party that could make it good, and a request in doubt could be applied twice.

**Test.** `test_clients_fail_once_and_go_on_…` and `test_a_load_whose_rows_a_forced_recovery_has_lost_…` in `python/tests/test_histories.py`,
and `a_producer_whose_last_request_the_cluster_has_lost_…` among the Rust client's.
