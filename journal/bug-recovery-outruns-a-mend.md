# A forced recovery went on from a shorter log while the longest was being mended

**How it showed.** In the simulation, the longest log had a hole that a shorter one could fill. It was mended, and yet all that only it had was lost.

**Cause.** A damaged log reports only what precedes the hole. The others took that answer at once, and elected one of their own, which overwrote the rest.

**Fix.** If a damaged log was once the longest, each of the two sweeps waits up to 3 s for it, from when enough nodes answer. A mend that takes longer than that is still outrun.

**Cost.** A forced recovery with such damage that cannot be mended begins 6 s later.

**Test.** `a_damaged_log_has_time_to_be_mended` in `sim/tests/survivors`.
