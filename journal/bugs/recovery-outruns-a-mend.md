# A forced recovery went on from a shorter log while the longest was being mended

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation, the longest log had a hole that a shorter one could fill. It was mended, and yet all that only it had was lost.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** A damaged log reports only what precedes the hole. The others took that answer at once, and elected one of their own, which overwrote the rest.

**Fix.** If a damaged log was once the longest, the others wait until its node says that it has asked them all in vain. A first fix waited 6 s, which a slow disk outlasted.

**Cost.** One more field in a log node's report. A forced recovery waits for as long as such a node cannot reach the others, or cannot write what it fetches, unless it is named as lost.

**Test.** `a_damaged_log_has_time_to_be_mended` and `a_damaged_log_is_mended_however_long_each_step_takes` in `sim/tests/survivors`.
