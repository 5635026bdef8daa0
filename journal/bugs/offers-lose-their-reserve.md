# A graph over its quota, or beside a small one, refused offers and retirements

> Area: moves, growth and room. Status: fixed.

**How it showed.** Testers of moves and of the gateway lowered a quota below what the graph took. Its first claim with a duration got 507, and so did renewals and `retire_left`.
A tester of full clusters filled a large graph and then a small one. The large one then took 1,700 offers, where its reserve holds 17,000.

**Cause.** The reserve was a sixteenth above the quota, which such a graph had long passed. And where spare room was the limit, an insert left only its own graph's reserve.

**Fix.** From format 16, the sixteenth begins at what the graph took before its offers, if that is more than the quota. Inserts and new graphs leave every graph's reserve.

**Cost.** Where spare room is the limit, inserts get a sixty-fourth of the other graphs' size less.

**Test.** `a_graph_over_its_quota_takes_a_sixteenth_more_in_offers_and_retirements_and_no_more` and `a_small_graph_leaves_a_large_one_its_reserve_where_spare_room_is_the_limit`.
