# Two failed reads at a start cut the log short for good

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Two reads of the newest segment got EIO while a node started. The cluster was healthy, with 15 of 200 saved edges.

**Cause.** The scan of a segment took a failed read for a stretch without headers, and skipped it with its seals. What remained looked like
a short, sound log, and a new segment then overrode the rest.

**Fix.** Failed reads are kept apart from bad checksums. A read is tried five times. If what it hides matters, the node opens its disk
again, for 30 s. Only then does it count as damage, which a sound majority may replace. If the end is unread, nobody guesses how far the log
went.

**Cost.** A node with a bad sector stays out for 30 s before it is mended. Reports between log nodes have one more field.

**Test.** `a_few_failed_reads_at_a_start_cost_nothing` and `a_stretch_that_stays_unreadable_is_mended_from_the_others` in `consensus`.
