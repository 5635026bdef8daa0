# After a forced recovery, a source's version was given out twice and a record was skipped

**How it showed.** One copy of a program had saved a record that the recovery lost. Another took over, and got the same version. The first
one's next request was accepted, and the second was fenced.

**Cause.** A version is a receipt's position. A new generation moved the batches' numbers, but not the positions.

**Fix.** Positions begin at the generation's number times 10¹², as batches do.

**Cost.** None.

**Test.** `sources::a_forced_recovery_gives_out_no_version_that_the_lost_history_may_have` in the ledger.
