# From-postgres kept a weight that a restore had lost, if the new slot was where the old one had been

> Area: connectors and the chart. Status: fixed.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** A backup was restored and the slot made by hand. The table had the weight 5 and the graph 99, with a lag of 0.

**Cause.** To spare [a copy after a restart](restart-applies-rows-again.md), a slot at a place that the connector had told it counted as the connector's own. But after a switch of the WAL every quiet server is at the same place in its segment, and an operator may advance a new slot to where the old one stood.

**Fix.** That rule is gone, and so are the places in the position.

**Cost.** A plain restart can lead to a copy again, as in 0.4.0.

**Test.** `test_a_lost_weight_is_put_right_although_the_new_slot_is_where_the_old_one_was` in `python/tests/packaged/test_postgres_copies.py`.
