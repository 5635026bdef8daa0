# A late repeat says that a refused group was granted

**How it showed.** A group was refused, and its owner then won each of its pairs singly, for a short time. Over a minute later, a repeat of the group said "granted".
The dispatcher would have taken those pairs for booked on the group's terms, and lost them when they ran out.

**Cause.** Once the result that judged a request has expired, the gateway reads the newest. That says who holds a pair, and not by which request.

**Fix.** Only the batch that judged a group can call it granted. If a later one has all its pairs with their owners, each member gets `"granted": false`, `"held": true` and the reason `unknown`.

An error would break the rule that a repeat gets 200 or 503, and leave its producer stuck. A record of every refused group would have to last as long as its producer, which has no limit.

**Cost.** A group that was granted gets `unknown` too when it is repeated that late. Renewing it settles the matter.

**Test.** `a_late_repeat_never_says_that_a_refused_group_was_granted` in the simulation, whose checker of repeats now demands the same.
