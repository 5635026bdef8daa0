# A forced recovery takes its members from the configuration

> Area: faults of the log. Status: current. Summary: a forced recovery takes its members from the configuration, and why that must still list them

**Problem.** The log that survives may be older than any number of additions, drains and replacements. Five mechanisms made up for that. One changed the voters if half had left,
one answered for nodes that had left, and three loops on the leader made the lost changes again, for ever, from a file that grew stale meanwhile. They had to guess which new node belonged to which old one, and to give way to an operator's
own commands. And a recovery could [wait although a majority ran](bugs/old-log-counts-a-replaced-node.md).

| option | outcome |
|---|---|
| Members only in the log, with `init` and `join` | Not built. A forced recovery is for when the log is old, so the newer members must come from elsewhere. See also below |
| Also change the voters if the rest are lost and silent | Not built. Who is silent depends on timing, so one node could change them while others elect a leader by the old ones |
| **Always change them, before anybody may be elected** | Built. The node with the longest log appends the voters, and a sweep ends only once it sees that entry. The first leader then commits the missed joins and leaves, once, before it serves anything |

With one node deciding and all others waiting, timing no longer matters. After the generation has begun, no code knows that there was a recovery, so nothing races an operator.
All the simulation's stories of old logs and changed members passed as they were, and so did the one that was expected to fail.

The price is that a majority of the *configured* log nodes must run, as the manual always said. A log from when the cluster had one node used to go on alone.

**Wrong guess.** At first any voter of the old log could take a place, so the old node of an unfinished replacement came back in a third one's.

## Why the configuration still lists the members

While a cluster runs, the log alone says who its members are. The file matters only to a node that starts, and only in that it can make the node wait. Each of its marks is there for a disk that is empty or old:

| without | what the simulation shows |
|---|---|
| the later nodes | the first node of a grown cluster is alone in its old log, and starts a second one |
| `left` | two replaced nodes and one wiped disk are a whole past group |

A log cannot know that it is an old copy. Fixing the log's size at the start would end the first, but `add` on a cluster of one is released.

What could move into the log did: that a lone node has [invited a second](bugs/first-node-with-an-old-file.md). And the leader now writes a standby's vote into `cluster.json`, so that file follows the log too.
