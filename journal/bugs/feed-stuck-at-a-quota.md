# A feed stayed stuck at a quota, although its source fitted

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** A table of 1,000 rows never caught up in a graph with room for 8,000. After a restart of Postgres, deletes no longer made room. `clear_left` never did.

**Cause.** Small transactions were joined to a request that could never fit. Each session ended where a copy was due, and dropped what it had read ahead. Only deletes overtook.

**Fix.** A request has a position about every 128 updates, and is halved there when it is refused. A copy begins only once its place is saved. A clear overtakes, and keeps its place too.

**Test.** `test_a_small_table_catches_up_under_a_quota`, `test_deletes_overtake_although_a_copy_is_due_before_them` and `a_clear_makes_room_again_after_each_insert_before_it`.

**Cost.** A copy of the position in memory for every 128 updates.

**What is left.** One transaction that sets more weights than there is room for edges. The log's leader does not know which edges exist, so it must count each as new, and to part the transaction would show half of it.
`test_one_transaction_may_set_more_weights_than_a_quota_has_room_for_edges` is expected to fail.

A transaction that deletes and inserts does not overtake either. Its inserts would be refused, and its deletes alone would be half of it. Reading further ahead than two million updates would take memory without bound.
`test_a_delete_makes_room_although_its_transaction_also_inserts` is expected to fail.
