# The advice to skip lost rows after a line that was partly saved

> Area: requests and claims. Status: fixed.

**How it showed.** A street's `reverse_cost` was missing, so `load` saved its way there, stopped, and advised `--skip 1`. The user removed the bad line and did so. The next street then lacked its way there, and nothing said so.
A matrix lost cells in the same way.

**Cause.** `--skip` counts directions and cells. In a plain table a bad line is never among the counted rows, so it may be removed. Here it was.

**Fix.** Such a fault gets the advice to load the whole file again, which does no harm to what is saved.

**Test.** `a_bad_line_that_is_partly_saved_gets_no_advice_to_skip`.
