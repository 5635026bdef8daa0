# A standby's slow clock held batch time back

> Area: requests and claims. Status: fixed.

**Found by** an outside test of the voters.

**How it showed.** After a power cut, two log nodes and a standby with a slow clock came back. The downtime did not count, and an offer that had run out was confirmed. On six machines three slow workers did it, and the status blamed the three right clocks.

**Cause.** The leader took the latest time that a majority of the voters had reached. With just a majority up, that is the slowest clock.

**Fix.** If a majority of the log nodes agree, their time counts, as the manual says. Only otherwise do all voters count. The status calls a standby by that word. Only the leader's stamps change, so it needs no format.

**Cost.** Right standbys no longer outvote log nodes that agree on a wrong time.

**Test.** `downtime_counts_although_the_standbys_calendars_are_slow`.
