# After a forced recovery, a running client got 409 for ever, or a false `HistoryChanged`

**How it showed.** A forced recovery lost a client's last write, and every later write of that client got 409. A `load` that met this advised
`--skip` for rows that were gone. After a second recovery, from disks that had missed the first, the client failed with `HistoryChanged`.

**Cause.** The cluster expected the lost request's `seq` again, and the client was one further. And a bookmark counted the recoveries that the surviving log had been through,
so two histories could both count one.

**Fix.** A producer with a random name takes a new one when the refusal names an earlier `seq` than its last, and sends the request again. Python warns.
The old request cannot be applied later, since the recovery has voided the tickets of those before it. Work that must not have a gap fails instead:
`load`, and an `insert` whose first rows were acknowledged. Both then say to send all rows again. A bookmark now has the recovery's number from the configuration.

**Cost.** A request that was in doubt may be applied twice, if a checkpoint that the recovery adopted has it. That was so of any repeat.

**Test.** `test_clients_go_on_after_each_forced_recovery_that_loses_their_last_write` and `test_a_load_whose_rows_a_forced_recovery_has_lost_…` in `python/tests/test_histories.py`,
and `a_producer_whose_last_request_the_cluster_has_lost_goes_on_under_a_new_name` among the Rust client's.
