# An even number of voters

> Area: faults of the log. Status: current. Summary: restarts without a lost machine: four or six voters, the fence, and what they cost

With one log node gone, the restart of another stopped the cluster for 45 s, until a standby had its vote, and for good if the restart came first. So did a power cut that one machine did
not survive. etcd is back in 2 s, because it trusts disks. We do not, and [with three or five voters](dead-log-node.md) nothing less than all of them can vouch for a node.

## The rule

A decision is on a majority. A sweep finds it unless a majority can be made of the absent voters and those that have lost their disks. So it may end once

    absent + min(voters that have not recovered, disks that may be lost) < majority

Disks that are seen to be empty or damaged count even beyond that minimum. During a change it must hold for both sets of voters.

| voters | majority | may be lost | all restart without | one restarts without |
|--:|--:|--:|--:|--:|
| 3 | 2 | 1 | nobody | nobody |
| 4 | 3 | 1 | one | one |
| 5 | 3 | 2 | nobody | one |
| 6 | 4 | 2 | one | two, which is a zone |

An absent leader or candidate may still hold the word of a node's earlier life, so all who answer first *fence* it off.

| the fence | outcome |
|---|---|
| none | loses an entry in 11 steps among five voters |
| all raise their term | dropped on paper: an absent candidate may be at any term, on the votes of two wiped nodes |
| until either node restarts | dropped on paper: a node that was only paused could never lead again, and may have the longest log |
| forgotten at a restart, as the node then recovers anyway | built first, and wrong. The model lost an entry in 14 steps: a second node restarts, hears from the absent leader, and gives it the acknowledgement that completes a majority with the wiped node's |
| **until the member has told its term, and then for that term and earlier ones. A node that starts takes over the fences of those that it sweeps** | built. A leader that is refused is told of a higher term, and steps down |

## The model

It now has absent members, fences, damage to a log's end, and any sequence of members. It calls the rule's own code.

| voters | a sweep does without | also | outcome |
|---|---|---|---|
| 3 | anybody, taking the rest for recovered | | loses in 9 steps |
| 4 | the leader, a candidate or a follower | an old copy and a late entry; two restarts, damage and a second floor; two campaigns | safe, in up to 1.2 million states |
| 4 | the leader, heedless of damage | two damaged logs | loses in 14 steps |
| 5 | the leader or a candidate | two wiped disks | safe, in 435,605 states |
| 6 | the leader, or its zone with a candidate | two wiped disks | safe, in 1,159,168 and 883,838 states |
| 6 | the leader without the fence, or a zone beside two suspects | two wiped disks | each loses |
| 3 to 4, and 4 to 3 | the leader, or the node that comes or goes | | safe, in up to a million states |
| 3 to 6, and 6 to 4 | the leader, a newcomer or the zone that goes | | safe, in 2,164,696 and 1,716,427 states |
| 4 to 3 | the leader, by the old voters alone | | loses in 14 steps |

We had expected four voters to lose an entry if a sweep did without two. They cannot with one lost disk, as any two majorities share two nodes. It takes two damaged disks to show a wrong rule there.

The checks are bounded: one campaign, one or two restarts, and among six voters all answer at one moment. The real code runs with four and six voters in `tests/group/chaos.rs`.

## Who the further voters are

| option | outcome |
|---|---|
| the configuration names four or six log nodes | not built. The first log nodes are in the fingerprint, so old clusters could not follow, and a lost worker would need a `replace` |
| **the standbys vote all the time** | built. No file and no stored byte changes, and an old cluster follows once its format is 17 |

The lending of votes was not deleted, but made one case of a single comparison: the leader works out who should vote, and changes to that in one joint step. Without it, four voters with one dead
would have no slack left until an operator came, and four machines in three zones cannot have a fourth voter at all.

While a zone is down its votes go after 10 and 45 s. The four that remain still fear two lost disks, as the configuration says so. Four with all log nodes among them [fear one](bugs/four-voters-fear-two-disks.md).

Emptied log nodes know of no standby, and at first elected a leader among themselves, whose empty log then outranked the standby's. A log without a beginning now waits 5 s for the standbys.

## Three machines

`replace` now tells the waiting nodes that the missing one is lost. It then counts as the one disk that may be lost, which is just what starting it with an empty folder would mean.
The nodes heed that only after 10 s of waiting, so a `replace` of a living node during a restart gives nothing up.

## Figures

In the simulation, with one voter silent, a write is saved 2.2 to 2.3 s after any or all of the others restart, on 4, 6, 9 and 16 nodes. One second of that is the wait for all members, and one the wait for all witnesses.
On five real nodes under the checker's load, the longest gap between results was 2.4 s, and on nine in three zones 4.0 s (one run each, on busy cores).

## What it costs

- **Two faults at once.** A log node and the standby that fail together stop writes, where three voters went on. Among nine nodes, 6 of the 36 pairs do so, and 3 did before.
- **Room.** From 16 nodes up to 47, the standby is the smallest worker, with 43 MiB for 49 on nodes of 64 MiB. On 35 nodes a graph then spreads to 15 cells and not 16.
- **Copies.** The log is written four or six times, and a commit waits for the third or fourth disk. That was not measured.
- **Old copies of most disks.** If three of four are put back while the fourth is away, the log starts, as it did when all three were. So it does if two are put back and the third had been down, where three voters waited for the absent one.
  The fourth is [outvoted when it returns](bugs/running-voter-meets-the-other-side.md), and stops the cluster.

That cannot be mended while four voters restart without one. In one run, A, B and S save an entry while C is down, and A and B are then put back. In the other nothing is saved, and no disk is touched.
A, B and C hold the same bytes in both, and must start without S in the second. `a_log_on_old_disks_shows_nothing_while_all_that_know_better_are_down` is that case, and is expected to fail.

The test `while_a_log_node_and_the_standby_are_lost_…` shows what remains of this among [the known issues](../docs/known-issues.md).

## Two voters that fail together

Release 0.3.0 went on without a log node and any other node. We looked for a rule that does so on four machines, and also restarts without one. There is none.

Call the log nodes A, B and C, and the standby S. To go on without C and S, A and B must be able to save an entry by themselves, whether by weights, by a witness or by dropping votes.
Now all lose power, A stays away, and B comes back with an older disk. What B, C and S then have is just what they would have if that entry had never been saved.
In that second history they are to start, so they start in the first too, and the entry is lost. Clocks do not help, as all have been down.

| voters | any two may fail together | all restart without one | |
|---|---|---|---|
| three | no, but only log nodes count | no | `"log_standbys": false` |
| four | no | yes | the default on four and five machines, and on small nodes |
| five | yes | no | not chosen. A power cut that one machine does not survive would need an operator again |
| five that fear only one lost disk | yes | yes | not built. It weakens the promise about a minority of disks, and changes the rule that the model has checked |
| **six** | yes | yes | the default from six machines with 1 GB a node |

Six voters need no new rule, as three zones have had them all along. They cost two more standbys 6 MiB each, which is an eighth of a small worker's room, so small nodes keep four.
So does a cluster on loopback, whose one disk would take two more syncs for every commit, and whose nodes fail together anyway. That cost was not measured.

**Six voters on small nodes too** were tried (3b61c100). Of the first 162 tests of the simulation, 11 then failed, and the run was ended there. Some only count voters, but three show a real loss:
`the_log_starts_again_although_no_other_node_does`, `a_leader_stays_if_the_workers_are_lost_to_all` and `all_plain_workers_die_just_after_a_restart_…`. Three log nodes are no majority of six, so the loss of the workers stops the log.

No rule avoids that and keeps the promise about a minority of disks. If the three log nodes can save an entry by themselves, two of them may be old copies while the third is away, so no restart can do without a log node.
Large nodes make that trade already. For small ones it was left, as it would take changes to fault tests that pass today. `on_six_small_machines_a_log_node_and_the_standby_may_fail_together` is expected to fail.

On twelve real nodes without zones, the leader and a standby were cut off together, and the longest gap was 0.66 s (one run).

Four stay better than three where six cannot be had. Their stop ends by itself when either node returns, even with an empty disk, and the stop of three voters ends only with an operator if the machine is gone.

**A standby with a full disk** kept its vote for 45 s, as it could open its log and so counted as one that is catching up. It now loses the vote once it has lagged for 10 s without taking an entry.
The test `a_standby_that_cannot_write_is_given_up_once_the_log_node_is_back` once cut a log node's power at the moment when the disk filled. With four voters that is two failures together, so by the above it cannot hold.
It had been given 50 s between the two, and now has 12. `a_log_node_that_dies_as_the_standbys_disk_fills_ends_the_wait_by_its_return` keeps the old timing.
