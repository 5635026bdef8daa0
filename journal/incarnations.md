# Incarnations

> Area: faults of the log. Status: current. Summary: how the log shuts out a node's earlier process while that still runs

**The problem.** [A node that ran twice](bugs/node-runs-twice.md) counted in two majorities. On real processes that split 4 of 17 clusters without any cut link.
Once the simulated machines could share an id, 14 of 24 random runs of three to five voters had two histories.

## The rule

Each process has a number: its clock at the start, raised above any that it knows its node to have had. Every call and answer of the log has the sender's number, and the highest that it knows of every node.
A message from a lower one is not heard. These are the crash vectors of Michael, Ports, Sharma and Szekeres (2017), with a clock in place of a counter.

A process gets its floor in one of two ways, and either makes it known to a node in every majority. After a sweep, all that answered know it, and an absent member learns it before its fence is lowered.
After a barrier, all that hold that entry know it, and no other can be elected. So no further round trip is needed.

## The options

These were weighed by argument, and only the last was built.

| option | outcome |
|---|---|
| only the handshake keeps the later process | A node that never meets both cannot know, and that is just the partition. It is there as well, so that two processes do not keep taking each other's connections |
| an entry in the log for each start | A whole restart has no leader to write it, and an old disk would hold an old one |
| fields from format 18 on | Nodes sweep before they have applied an entry, and so in format 17. The stamp follows the message instead, where 0.4.0 overlooks it |
| keep the numbers only in memory | If all others restart they may take the old process back, and later the new one, which then lacks what the old one acknowledged. So they are noted on the disk |
| a superseded process ends for good | A dead process with a fast clock would then stop the only living one. And its service would start it again anyway |
| **it recovers again, with a higher number** | Built. The first time it does so at once, and then after 5 to 30 s. Two that reach different nodes take turns, which costs that one voter and nothing else |

## What is left

- The note is written in the background, as a node with a hung disk must still answer sweeps. If every voter that knows of the new process crashes within that write, and the new one is then out of reach, the old one is heard again.
- With four voters, [one emptied disk can let the old process back in](bugs/old-process-and-an-emptied-disk.md) if the move was made while a further voter was away.
- A process of 0.4.0 has no number, and is always heard.
- A worker that runs twice computes the same bytes twice. Only the handshake keeps the earlier one out.
