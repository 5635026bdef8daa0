# After a forced recovery, a source's version was given out twice and a record was skipped

> Area: requests and claims. Status: fixed.

**How it showed.** One copy of a program had saved a record that the recovery lost. Another took over, and got the same version. The first
one's next request was accepted, and the second was fenced.

**Cause.** A version is a receipt's position. A new generation moved the batches' numbers, but not the positions.

**Fix.** Positions begin at the generation's number times 10¹², as batches do. The log that survives may also end in a deposed leader's
request, whose position the lost history gave to another. So a source whose last request no result proves gets a new version.

**Cost.** After a forced recovery, the client of such a source gets one 409, and must read its position again.

**Test.** `sources::a_forced_recovery_gives_out_no_version_that_the_lost_history_may_have` and
`sources::a_forced_recovery_keeps_no_version_that_may_never_have_been_committed` in the ledger.
