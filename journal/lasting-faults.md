# Faults that last, or that nobody notices

> Area: faults of workers. Status: current. Summary: a node that stays down, a flood of closes, files removed in silence, and a leader that reaches no worker

An outside test of 4ee9d62 lost no update, and found three ways in which a cluster stopped or misled its operator. A fourth was on our
own list. All four came from a rule that is right for a short fault and wrong for a long or a silent one.

## One of three nodes stays down

A checkpoint was stable only on three nodes, so the log was never cut, and at 1 GiB even deletes got 429.

| option | |
|---|---|
| Always be content with two copies | No. The third would often lag, and the cluster be unhealthy after each checkpoint. |
| Let the log grow without bound | No. A replay would grow with it. |
| **Two copies, only while there is no third worker** | As safe as an entry of the log, which is also on two. `healthy` still needs three. |

The usual rule counts a copy whose node has since fallen silent. That is harmless with one copy to spare. With none, two nodes could each
lose the file in turn, with a healthy moment between, and still count. So this rule counts only pulses that were made in the last 1.8 s.

## A flood of closes

Results stay readable for a minute and are capped at 4,096, so that many empty closes stopped all publishing for the rest of the minute.
Reading the code showed a second way: a client's close gives betweenness no job, and kept the leader's own close from ever being due.

Where the leader closes batches, a client now only asks it to, and gets the next close at the usual pace. Under manual batches, closes are
100 ms apart once three quarters of the cap are used. Keeping part of the cap for batches that have updates would not have been enough:
a flood can bring an update with each close.

The contract's new rule is that `healthy` is false once an update has waited 30 s. The log's clock cannot measure that, since it stands
still without a leader. Every log node therefore samples it against its own clock, and one that has just started assumes the worst.

## Files removed from under a node

An open file that loses its name goes on taking writes and syncs. Nothing read the names again until the next start.

| option | |
|---|---|
| Notice it, and recover from the other nodes as after a crash | Kept for files that are shortened or written over. Alone it would have *caused* the loss on one node, or on three whose folders are emptied together: starting over closes the only handles to the data. |
| **Keep every file open, and copy it back under its name** | Needs no other node, and no part of the engine knows of it. `dup3` turns the old descriptor into the new file for all who hold it. |

Checking the files brought a danger of its own. An emptied log looks like a new one, so a cluster that found all its copies empty would
have started afresh and called itself healthy. A process now remembers how far its log went, and takes anything less for damage.

## A leader that reaches no worker

It kept its office, and nothing was published. Resigning whenever the workers are silent would hold one election after another when they
are really down, and so stop the writes too. The leader therefore probes five workers and five gateways every 2 s, and if most of
either fail, has its followers probe the same. It gives way only to one that does far better. It does so by sending no heartbeats for
3 s, which is a path that every partition already takes.

Our wrong guess was that the election's luck would soon find the right node. With two of three log nodes cut off, the simulation had
them elect each other every 6 s for two minutes. A node that gave way is now the last to campaign for a minute.
