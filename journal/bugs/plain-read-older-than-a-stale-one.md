# A plain read was older than a stale read before it

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** The leader's disk hung at a cut point, and a follower and a gateway were cut off. That gateway showed batch 188, and another then gave a plain read batch 186.

**Cause.** A leader vouches for what it has applied, on the ground that nothing later can have been shown. But its followers went on applying what they had committed, and show that to stale reads.

**Fix.** A leader tells its followers of no commit that it has not applied itself, which makes that ground true. To wait for the commit in `vouch` would have made every plain read wait for the leader's disk again.

**Cost.** Relays get nothing new from the followers while the leader is held up, when it publishes nothing either. A message that would be ahead first lets the applying task run, so word of a commit is rarely late.

**Test.** `no_follower_applies_what_the_leader_could_vouch_without`.
