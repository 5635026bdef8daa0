# One command in 64 shut the archive's follower out

> Area: backups, the commands and Python. Status: fixed.

**Found by** an outside test of the operator's tools, before any release had it.

**How it showed.** While a `backup` or an `add` ran, the follower reached no node. After 30 s the archive had a gap.

**Cause.** A command joins the nodes' network under one of 64 ids. The new rule for a node that runs twice keeps the earlier process out.

**Fix.** There are a billion ids, and nodes forget one that has no connection.

**Cost.** None.

**Tests.** `none_of_a_months_hourly_commands_draws_the_followers_id`, and `a_guest_is_forgotten_once_it_has_no_connection_and_a_member_is_not`.
