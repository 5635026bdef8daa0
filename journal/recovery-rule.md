# How a log node regains its vote

> Area: faults of the log. Status: current. Summary: how a log node regains its vote, and how a voter leaves

Raft assumes that a node remembers its term and its entries. Ours may come back with an empty disk or an old copy, and
cannot tell. So every start is suspect. The design's rule was: learn what you may have promised from a majority that has
recovered, or from all other voters. **Taken literally, both halves lose data with five voters.** The rule that we built
is in `crates/log/consensus/src/recovery/rule.rs`; this is how it came about.

## The options

The model (`cargo test -p roundhouse-consensus --test main model:: -- --nocapture`) runs Raft with restarts, lost disks on a
minority, and leaders and candidates that remember what a node said in an earlier life. It prints the shortest way to
lose a committed entry under each rule.

| rule | voters | outcome |
|---|--:|---|
| trust the disk | 3 | loses in 7 steps |
| ask any majority, suspects included | 3 | loses |
| learn the entries but not the term; the term but not the entries | 3 | each loses |
| ask a majority that has recovered | 5 | loses in 10 steps |
| the same, with the leader among them (Viewstamped Replication) | 5 | loses in 10 steps |
| ask all others, once | 5 | loses in 12 steps |
| a barrier that is appended but not yet committed | 3 | loses |
| **a committed barrier, or all others twice** | 3 and 5 | no loss |

All three failures with five voters have one cause: the node's previous life still counts somewhere.

- *A majority.* B acknowledges an entry, is wiped, and asks three nodes that lack it. The leader then commits it with B's
  old acknowledgement and one more. B and the other two elect a leader without it.
- *With the leader.* B votes for C, is wiped, and asks three nodes that have not heard from C. It helps the old leader
  commit an entry. C still holds B's vote, finds a third, and wins without that entry. Michael, Ports, Sharma and Szekeres
  found this in Viewstamped Replication.
- *All others, once.* B acknowledges an entry, is wiped, and asks D, which lacks it. D gets it, the leader commits it and
  is wiped too. Then B asks the leader.

We found these on paper, and the model confirmed each. With three voters "a majority of the others" is all of them, which
is why small tests would never have shown the first two.

The paper's cure is a vector of incarnation numbers on every message. That needs ordered incarnations, which a node with
no disk does not have, and a way to take a vote back inside openraft. A **barrier** needs neither: the node asks the
leader to commit one empty entry without it. Any campaign that holds its old vote began before that entry existed, so
the majority that has it will refuse. It also follows changes of membership for free. For a full restart there is no leader,
and **two sweeps** over all members do: whatever was committed during the first shows in the second.

Rejoining under a new id, as openraft advises, was not tried. It needs a leader, so a full restart could not come up.

## What a node may do before it has caught up

It need not hold the entries in order to vote safely: it is enough that the candidate does. So a node that knows its
floor follows a leader, and votes only for a log that reaches the floor. Otherwise a full restart would need a second
protocol, to copy the longest log around before any election.

## How far it was checked

| voters | campaigns | restarts | also | states |
|--:|--:|--:|---|--:|
| 3 | 1 | 1 | an old copy of a disk, a second floor, a dead leader's late entry | 894,752 |
| 3 | 1 | 2 | a second floor, a late entry | 2,056,644 |
| 3 | 1 | 3 | | 2,335,559 |
| 3 | 2 | 2 | | 9,123,262 |
| 5 | 1 | 2 | two given nodes restart, and a third campaigns | 3,857,266 |

Each has one appended entry besides those of new leaders. The last four rows run with `--ignored`, in five minutes. The
first model let nodes answer a sweep one by one and kept each sweep apart; it needed 15 million states to break
the weakest rule for five, and did not finish on ours.

The model has no damage. The real code ran that, and changes of membership, on simulated machines
(`SEEDS=0..5000 cargo test -p roundhouse-consensus --test main group::chaos`): 6,000 seeds of faults at f882179 and 5,000 with a
voter being replaced at 249f995, with no failure. Of the planted bugs, a vote from an empty disk is caught by the third
seed and an acknowledgement before the sync by the fourth.

## What we got wrong

The floor was first the longest log of any member. Seed 32 of the replacement test hung for good: the leader had sent an
entry to the node that was joining, and lost power before syncing it. The longest log was then on a node that may not
campaign, and all voters waited for it. Only the logs of nodes that can lead count now.

## What it costs

With three voters and one of them down, a restart of another stops the log until the first returns, even if no disk was
lost. That is the price of not trusting a disk. An operator can override it, and may lose what only the absent
node held: see [forced-recovery.md](forced-recovery.md).

## A voter that is being replaced

The first version left one gap open as "theoretical": a sweep asks only the members that the longest log names, and a voter
that is being removed may still win an election. We then gave the model changes of membership, and the gap was real. It loses an
acknowledged entry in 12 steps: the leaver campaigns, and B votes for it. The leader appends the removal. B is wiped, and sweeps
without asking the leaver, so it forgets its vote and helps to commit an entry. The leaver still holds that vote, gets one more,
and wins without the entry.

| how the voter leaves, after the joint configuration | outcome |
|---|---|
| in one entry, as it did | loses in 12 steps |
| it becomes a learner, and is removed once that has committed | loses in 16 steps: it need not know that it has committed, and may still campaign |
| **a learner, the same members again, and then removed** | no loss |

Two other cures were dropped on paper. Forbidding a node without a vote to campaign does not help, as the leaver need not hold the
entry that takes its vote. Sweeping it until its removal is *known* to be committed would hang a full restart, as no node then
knows what is.

The cure as first committed was wrong too, as the model showed once the leaver was the leader. Having stated the members again it
may no longer campaign, so sweeps left its log out, while it still led and still held a wiped node's acknowledgement. A leader's
log now always counts (b7fc13d). With any node campaigning, one campaign and one lost disk, nothing is lost in 59,973,651 states
where the leader leaves, nor in 67,422,406 where a follower does. Those two run with `--ignored`, in half an hour and 22 GB. Five
voters being changed were not modelled.

It has one more trap: a leader that has made itself a learner goes on leading, and takes no writes. If its replacement is interrupted
just then, it now finishes its own removal.
