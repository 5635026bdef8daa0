# A feed stayed stuck at a quota, although its source fitted

> Area: connectors and the chart. Status: fixed in part.

**Found by** a tester of the connectors.

**How it showed.** A table of 1,000 rows never caught up in a graph with room for 8,000. After a restart of Postgres, deletes no longer made room. `clear_left` never did.

**Cause.** Small transactions were joined to a request that could never fit. Each session ended where a copy was due, and dropped what it had read ahead. Only deletes overtook.

**Fix.** A request has a position about every 128 updates, and is halved there when it is refused. A copy begins only once its place is saved. A clear overtakes, and keeps its place too.

**Test.** `test_a_small_table_catches_up_under_a_quota`, `test_deletes_overtake_although_a_copy_is_due_before_them` and `a_clear_makes_room_again_after_each_insert_before_it`.

**Cost.** A copy of the position in memory for every 128 updates.

**One transaction that updates the same rows again and again** was stuck too. A refused request that cannot be halved now leaves out each insert that its transaction repeats before any other op.
With that, 140 updates of 100 rows get through a quota of 4 MiB, which holds about 1,000 edges. 14 updates of 1,000 rows still do not.

**What is left.** One transaction that sets the weights of more edges than there is room for. The log's leader does not know which edges exist, so it must count each as new, and to part the transaction would show half of it.
`test_one_transaction_may_set_more_weights_than_a_quota_has_room_for_edges[1000]` is expected to fail.

A transaction that deletes and inserts does not overtake either. Its inserts would be refused, and its deletes alone would be half of it. Reading further ahead than two million updates would take memory without bound.
`test_a_delete_makes_room_although_its_transaction_also_inserts` is expected to fail.

| attempt | outcome |
|---|---|
| Let its deletes overtake alone (4b509ba9, reverted) | That test passes, and `test_only_whole_transactions_overtake` fails: a row whose end was updated had no edge at all while the cluster was full. A wrong result is worse than a wait. |
| Send it whole, by hand | A graph with 1,000 edges at its quota, and one with 4,800, answer 507 to 400 deletes of their edges with 200 inserts. So no order of sending helps. |
| Have the cells weigh a request before the log takes it | Not tried. It needs a new step in every such write. |
