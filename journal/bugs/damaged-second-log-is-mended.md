# A damaged second log was mended from the cluster's, and then overruled it

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The first node of a grown cluster ran once on its old disk and file. One bit of that log flipped. After a start of all three nodes and a change of leader,
a plain read showed 15 edges of 250. With the bit in the last entry, the cluster never healed.

**Cause.** Mending asks for entries by term and index, and a second log has other entries under the same ones. It fetched the entry that lists three voters, and so no longer looked like a second log.
The others also heeded what that node had witnessed of its own log.

**Fix.** A damaged log that shows one voter is mended only before a command that a peer has too, byte for byte. Nobody mends from such a log once any other shows growth.
While it stays in doubt it joins no election. It is set aside once every majority of the voters has a sound log, or another leader commits without it, or a recovery is forced. It counts as no witness meanwhile.

| other option | why not |
|---|---|
| set it aside before any mending | the cluster's own log looks the same if it is damaged before the growth. It would lose its checkpoints too, for one bit |
| look for several voters beyond the damage | one bad sector takes all those entries, and a damaged cut hides them |

**Cost.** The cluster's own log is set aside too, if it is damaged before the growth or in its cut, and the others have cut all that follows.

**Test.** `a_second_log_is_set_aside_wherever_it_is_damaged` and the two after it in `sim`.
