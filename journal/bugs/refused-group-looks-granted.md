# A late repeat says that a refused group was granted

> Area: requests and claims. Status: fixed in part.

**How it showed.** A group was refused, and its owner then won each of its pairs singly, for a short time. Over a minute later, a repeat of the group said "granted".
The dispatcher would have taken those pairs for booked on the group's terms, and lost them when they ran out.

**Cause.** Once the result that judged a request has expired, the gateway reads the newest. That says who holds a pair, and not by which request.

**Fix.** Each job reports the groups that it has refused, and the cluster state keeps those. If a later batch has all of a group's pairs with their owners, the gateway asks the leader.
Unless the group was surely granted, each member gets `"granted": false`, `"held": true` and the reason `unknown`.

An error would break the rule that a repeat gets 200 or 503, and leave its producer stuck.

The first fix said `unknown` of every late group, so a dispatcher could give up a booking that it had. A plain list of the last refusals would last only seconds where ticks contend.
But only a producer's latest request can be repeated, so a tag begins with 40 bits of its producer's hash, and later refusals replace earlier ones.

**Cost.** Up to 48 KiB of the cluster state, and 8 bytes for each group of a job. A granted group still gets `unknown` after a forced recovery, or once other producers' last refusals come to 2,048.

**Tests.** `a_late_repeat_never_says_that_a_refused_group_was_granted` and `a_late_repeat_of_a_granted_group_says_so_beside_a_refused_one` in the simulation, whose checker of repeats now demands the same.

The test `a_refusal_outlasts_any_number_of_one_producers_…` shows what remains of this among [the known issues](../../docs/known-issues.md).
