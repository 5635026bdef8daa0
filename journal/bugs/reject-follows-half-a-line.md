# A reject's line followed half of itself

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** After a full disk, the record's only line was no JSON.

**Cause.** It was appended wherever the file ended.

**Fix.** An unfinished line is ended first, after a failure and after a start.

**Test.** `a_line_does_not_follow_half_of_another`.

**Cost.** None.
