# A reset of its connections ousted a live leader

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of [quicker elections](../quick-elections.md) reset all connections of the leader of three nodes, and let new ones pass. The lead moved in 17 of 45 tries, and in none before that change. Nothing was lost.

**Cause.** Two nodes that dial each other at once have two connections. When one ended, the follower's ping went down the other, which had been reset too. That counted as the leader's death.

**Fix.** A ping that fails is repeated once, within the same time. The lead then moved in none of 45 tries.

**Cost.** One more pause of 25 ms before a redial. Over 24 kills of the leader, the median gap between receipts rose from 115 to 121 ms, and the shortest from 62 to 111. The later build had debug assertions.

**Test.** `followers_stay_loyal_if_both_their_connections_to_a_live_leader_are_reset`.
