# Four voters that had been six could not restart without one

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** On six large machines a standby died, and the cluster was healthy again with four voters. After a power cut that one log node did not survive, the other three waited for it.

**Cause.** A sweep feared as many lost disks as the configuration's six voters allow, which is two.

**Fix.** It does so only while a log node is without its vote, as when a zone is down. Voters with all log nodes among them are a healthy group, and the promise is about a minority of those.
Whatever the six had committed is in any log that shows the four.

**Cost.** Such four are as weak against old copies as [any four](../even-voters.md#what-it-costs).

**Test.** `four_voters_that_were_six_restart_without_one` in `sim`.
