# Behind the filter, a manual job never ended, and a graph rested far from its best

> Area: the matching. Status: fixed. Summary: Three faults of the unreleased filter, which the auction's own tests found

**Found by** running the files `weight_limit`, `promises` and `room` behind [the filter](../filter.md).

| how it showed | cause | fix |
|---|---|---|
| A manual job in tiny cells went on for good. Others took thousands of exchanges. | A pass that overflowed counted as progress. Every fifth did, so the job never gave up on chains that did not pay. | Only broken pairs that are still being told count so. A manual job retreats once readers have caught up with the auction. |
| One seed rested at 0.932 of the optimum. | A sleeping pair had come to pay, and nothing had woken it. The touch that was missed was not found. | Any lag that lasts now has all sleepers judged again (`filter/lag.rs`). |
| An emptied grid rested with 31 records' room. | The last job reports the room of its first step, before it tidies. | A cell without edges tidies thoroughly at once. |

**Cost.** A manual batch leaves up to a 256th of the weight in chains that it has not judged whole.

**Test.** Those files, in the suites `filtered` and `manual_filtered`.
