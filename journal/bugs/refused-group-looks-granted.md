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

**Cost.** Up to 48 KiB of the cluster state, and 8 bytes for each group of a job.

**Tests.** `a_late_repeat_never_says_that_a_refused_group_was_granted` and `a_late_repeat_of_a_granted_group_says_so_beside_a_refused_one` in the simulation, whose checker of repeats now demands the same.

## Two tenants with one name

A tag leaves the tenant out, so that a producer can change tenants and still repeat its request. So one tenant's refusals replaced another's, whose refused group could then be called granted.

**Fix.** A tag's first 40 bits now lead to the log's records of that name. Before refusals are replaced, each of those records keeps the ones of its own request.
Putting the tenant into the tag would make a repeat under another token a conflict. Replacing nothing would keep refusals for only seconds.

**Test.** `a_refused_group_is_remembered_whatever_another_tenant_claims_under_the_same_name` in `cluster-state`.

## A granted group that gets `unknown`

After a forced recovery, every earlier group got it. Now only those do whose batch was lost, or whose job some graph has skipped by adopting a checkpoint.
And one producer's flood of refusals cost all producers their answers. What has been pushed out is now noted for each 256th of the producers, which takes up to 8 KiB.

**What is left.** A skipped job was never reported to the surviving log, and a checkpoint says who holds a pair but not by which request. An exact answer for every flood would take a bit for each group of
110,000 producers' last requests, which may have 14,000 each: 190 MB of the cluster state. So these get `unknown`, which is true, and never `granted`.

**Tests.** `a_forced_recovery_leaves_only_those_groups_in_doubt_…` and `one_producers_flood_of_refusals_leaves_another_its_grant`.
