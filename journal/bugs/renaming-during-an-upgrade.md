# During an upgrade from 0.2.0, a write for a graph's former name could land in the renamed graph

> Area: requests and claims. Status: that upgrade now stops all nodes.

**Cause.** In format 15 a request does not name the life of its graph, and that format's entries must replay as they did.

**Fix.** A leader refuses an undrop under a new name, with 503, until the format is raised.

| other option | why not |
|---|---|
| refuse every undrop | a dropped graph is purged after a day, and an upgrade may be stuck for longer. It would also mend nothing more: a claim that was refused at a drop in format 15 is held after a later undrop too |

**Left.** That claim, and a leader that still runs 0.2.0. Both end when format 15 is no longer run.

**Test.** None any more. It ran a cluster in format 15, which no program does now.
