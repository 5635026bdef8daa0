# A log node that was slower than the writes filled the leader's disk

> Area: memory. Status: fixed. Summary: A log node that was slower than the writes kept the leader from dropping any entry

**How it showed.** While [2 billion edges were loaded](../real-size.md), the status gave the log as about 100 MB, and four log nodes had that much on their disks.
The leader had 4.9 GB, and gained 50 MB a second. One follower was always behind. Pausing it for a few seconds freed all of that.

**Cause.** openraft drops no entry at all while some follower's stream is behind the cut. A follower that answers, and never catches up, keeps its stream for ever.

**Fix.** The leader ends a stream that has been behind the cut for 5 s. The entries then go, and the follower gets the state at the cut.

**Cost.** Such a follower is sent that state again and again.

**Test.** `a_follower_that_never_catches_up_does_not_fill_the_leaders_disk`, in `log/consensus/tests/group/stories.rs`. The leader's disk peaks at 52 MB, and at 132 without the fix.
