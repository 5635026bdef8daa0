# While a log node is dead

> Area: faults of the log. Status: current. Summary: standbys, stale reads without a leader, and why four of five log nodes may not start

A log node trusts nothing on its disk at a start, so it needs [a leader or all other members](recovery-rule.md). Stress runs showed two outages from that.
With one log node dead, the mere restart of a second stopped everything. And after a restart of all nodes that one log node missed, even stale reads got 503.

Standbys now [vote all the time](even-voters.md). This note is from when they only borrowed a vote.

## Four of five may not start by themselves

We gave the model the rule `AllButOne`, in which both sweeps do without any one member. It loses a committed entry in 11 steps, after 78,137 states, with a single lost disk:

1. A leads, and B acknowledges its entry.
2. B is wiped. It sweeps C, D and E twice, and none has the entry. A is slow to answer, and is left out.
3. The entry reaches D. A counts itself, D and B's old acknowledgement, and tells the client that it is saved.
4. B and E elect C, which lacks it.

Nobody can tell a dead A from one that is cut off. So we also modelled the best case, in which nodes only ever restart all at once, and the leader then stays away.

| disks lost in that restart | outcome |
|---|---|
| at most one | safe, in 193,214 states |
| two, which P1 allows among five | an entry on A, B and D is lost when B and D come back empty, and A is merely late |

An old copy does the same harm as an empty disk, and looks sound. The witnesses would usually object, but they lag by 100 ms or more. So starting without a node
would make five log nodes survive one lost disk and not two. That stays the operator's decision, and the status names the missing node.

## Stale reads without a leader

Cells need a board and gateways a list of results, and both came only from a leader. Any committed prefix of the log will do for them.

| how a node knows what is committed | outcome |
|---|---|
| its cut | not built: the cut is older than the stable checkpoint, whose predecessor the workers have deleted |
| a file with the commit index | not built: another write beside each sync, and the last release's folders lack it |
| the same entry on a majority | not built: Raft may still overwrite an entry of an earlier term |
| **the index that its last entry names as committed** | every entry has had that in its stamp all along, and a tick follows each result within a second |

A node serves only if most members have answered with its history, and none with a longer log. It begins after 2 s, so an ordinary start replays its log once.
On five real nodes with 200,000 edges, on busy cores, the summary came 4.2 s after the start (one run).

Two traps showed in reading. A worker would have replaced its notes of layouts by an old board's, which a forced recovery may need next. And a replay stops after 256 reports that no leader takes.

We had expected lookups to work in that run too, and they got 503. Below eight nodes the dead log node has a cell without a second replica, the others' replay needs its messages, and only a leader
can move it. So the log's nodes now name *stand-ins*, by the rule that keeps [spare room](spare-room.md) for just this.

| how a node hears of stand-ins | outcome |
|---|---|
| a placement with a later version | not built: the next leader gives that version to another placement |
| one with an earlier version | not built: a fence at the true version would stop the replay |
| **a view on top of the true placement, which no heartbeat passes on** | built. A node drops it as soon as it finds a leader, so no fence is needed |

Cells also [could not load](bugs/stale-reads-lack-the-last-checkpoint.md) if the log's very last entry had made a checkpoint stable.

## A standby takes the vote

| option | outcome |
|---|---|
| any worker replaces the dead node for good, with membership only in the log | not built. `cluster.json` would be wrong in a healthy cluster. After two replacements, two returning nodes and one wiped disk are a whole past group, which only the file's `left` keeps out today. And after a whole restart no node knows where the log is |
| five voters everywhere | not built. It survives a second restart but not a whole one, and every write costs two more copies |
| **a fixed standby in each zone borrows the vote** | built, with the existing steps of `replace`. No stored byte changes |

The past groups are harmless because only one vote is lent at a time, and the cluster is not healthy until it is back. Every group then has most of the configured nodes, all of which were
current at the last healthy moment. So a sweep of any group meets a log at least that new, and each later change is on a majority of the group before it. That is an argument: the model has one replacement, and no return.

On five real nodes, in folders of the last release, with a patience of 20 s (one run, on busy cores):

| | seconds |
|---|--:|
| from the kill until the standby is a member | 21.1 |
| a second log node restarts, until a write is saved | 0.2 |
| all nodes restart, until a write is saved | 1.2 |
| the dead node returns with an empty disk, until healthy | 1.1 |

`roundhouse-sim --standbys` aims faults at log nodes and standbys, with a patience of 0 to 3 s. Its first 400 seeds passed, but the faults were so short that a vote changed hands only about once a seed.
With longer ones, seed 51 of 150 failed: the repeat of a finished `replace` was refused while a standby had the new node's vote. That is mended, and all 150 pass.

## Turning it on

It was off for two reasons.

- **Room.** From 16 nodes up to 47 the standby was the smallest worker, with 43 MiB for 49, which sets every cell's room. Now its cells keep the log's share until it first takes a vote. If they have used that, it cannot, and the status says so.
- **`roles`.** The contract says that it has `log` on a node that holds the log. Whoever reads that, and wipes one log node and one worker while a vote is lent, may take two of three copies. The log then waits for an operator.
  Listing the standby would mislead every program that counts log nodes, all the time. So the patience is 45 s, as long as the promised minute allows. Only while the standby votes does the leader list it, and the status is then unhealthy.

The checker's story `dead-log-node` passed under load with claims, on 5 nodes and on 18 in three zones, with two deaths each. So did 120 new seeds of `--standbys` with the auction.

A forced recovery now waits for the standbys too, before it waits for other workers. A standby that dies while the first node is still dead has no successor.

## The rules of standbys, and of unfinished changes

- The leader chooses standbys by the present members, so no node needs a restart after a change. The cluster is healthy only once they vote.
- A standby's disk counts among the log's. `cluster.json` gives it the role `log`, and `"standby": true`.
- One that is drained, has been silent for 10 s or has been behind for 45 s loses its vote to the next node of its zone. It needs no `replace`.
- From its first vote on, a standby keeps memory for the log: a worker of 64 MiB has 6 MiB less room. One that is too full for that is passed over, and `warnings` says so if all are.
- `"log_standbys": false` keeps the log on the log nodes. That saves the memory and the copies, and the log then restarts only as it does on three machines.

- **While a zone is down,** one more voter at a time may restart. All of them may once the zone has been down for a minute.

While the log waits, reads with `min_batch` go on if most voters run and have their logs, but may lack the last second's results. That holds after a restart
of all nodes too, if the others have [room](../docs/growing.md#spare-room) for the dead node's cells.

A log node that has been dead for 45 s (`log_standby_after_ms`) loses its vote, if a standby has one or can take it. The log then survives the loss of one more voter.
When the node returns, with any disk, it catches up and gets its vote back. `replace` works meanwhile too. Until one of the two, the status is not healthy.
Only one log node is without its vote at a time, and meanwhile `replace` of another refuses the machine of a voting standby.

An interrupted command may be repeated: `replace` as it was typed, and `add` with the `--address` that it printed. Until then the file marks the new node `pending`.
`up` finishes such a change too, and so does the next `add --dir` for workers. `drain --id` of the new node calls the change off, unless that node votes by now.
The address and the memory of a pending node may be corrected in the file before the command is repeated.

If the second node never starts, the first still comes up after a restart, within 20 s. But if you gave it a file from an `add --config` that never reached it, it takes its
own disk for an old copy, and waits. Then start the new node, or mark that `"unstarted": true` in the first node's file.
