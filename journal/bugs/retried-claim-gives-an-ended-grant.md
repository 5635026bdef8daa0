# A claim that the client repeated by itself returned an ended grant, or half a group

> Area: requests and claims. Status: fixed.

**Found by** an outside test of the clients.

**How it showed.** Answers were lost for a few seconds. `claim`, `claim_many` and both commands then said "granted" of a load that another owner had booked meanwhile. So did a named producer that started again.
If a later call did look, and one member of a group had ended, the other was still granted.

**Cause.** [The first fix](repeated-claim-gives-an-old-grant.md) looked a grant up only if an earlier call had left it in doubt, and judged each row alone. But most repeats are made within one call.

**Fix.** The loop that makes the attempts now tells whether one began after another that may have been applied. The first request under a user's name counts too. A member that has ended takes its group with it:
the others get the reason `group`, and `held`. If the graph has been dropped, the cluster's answer stands, as an undrop would bring the claim back.

Looking up every grant would add a read to each claim, and a list of all claims to each tick. A limit on the answer's age would miss a quick repeat.

**Cost.** One read after a grant that took several attempts, and after a named producer's first.

**What is left.** The look-up goes by the graph's name. If a namesake has taken that between two attempts, the claim is called `not_held`, although an undrop of the old graph would bring it back.

**Tests.** The first three of `python/tests/test_bookings.py`, and `a_grant_that_came_only_at_the_second_attempt_is_looked_up`.
