# A setback of the clocks that was undone ended the offers made meanwhile

> Area: requests and claims. Status: fixed in part.

**How it showed.** All clocks were a day behind for 20 s. An offer for 15 s that was made just before they were mended ended at once. Release 0.3.0 kept it.

**Cause.** Batch time looked ahead, so it stood still while nothing was to run out. When the clocks came back, it leapt over those 20 s.

**Fix.** It stands still only once the setback has lasted as long as a step of its size is held. Until then it loses 1 s in 32, as before.

**Cost.** A time that really is ahead comes back up to an hour later. The test of that now waits out the hold, and then asks for the same pace.

**Left.** A setback that outlasts its hold, or that is smaller than the pause between two entries of an idle log, is taken for the truth. Its undoing then shortens durations, like any step forward.
To carry the lost time on instead would make fixed deadlines late for as long as any offer runs.
No rule avoids both. Clocks that were a minute ahead, are mended, and jump again show the same readings as clocks that are set back and mended. In the first case the time must come back to the clocks, and in the second it must then follow their step, [which shortens every running offer](../clock-steps.md#why-a-jump-that-is-followed-ends-offers-early).
[To make the step up slowly](../clock-steps.md#making-the-step-up-slowly) was tried. An offer of 15 s then lasted 14.6 s, but a true correction of 40 s took over 20 min.

**Test.** `a_setback_of_all_calendars_that_is_undone_within_its_hold_ends_no_offer_that_was_made_meanwhile`. The same `…_after_its_hold_…` is expected to fail.
