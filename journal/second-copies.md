# When from-postgres copies a table again

> Area: clients and operators. Status: current. Summary: how a harmless restart or grant is told from a change of weights that was not replicated

**The problem.** A checksum of the ends shows whether a table has the rows that its stream implies. It cannot cover weights, as an old row is seldom logged with its weight.
So any doubt about them led to a copy, which was thought harmless because it keeps the claims. It is not: it [brings back edges that clients have deleted](bugs/restart-applies-rows-again.md), and [splits transactions](bugs/grant-starts-a-copy.md).

Only the last two options were built. The others fell on paper.

| option | verdict |
|---|---|
| Compare the graph's weights with the table's, and mend only those that differ | The first plan, and it would cover rewrites too. But no route lists a graph's edges, and one request for each vertex is too slow. |
| Compare the table with the graph's digest | It differs exactly where a copy does harm: once a client has deleted an edge. |
| An op that sets a weight only if the edge is there | It takes a new format, and still splits transactions. |
| Keep the slot behind a mark that the stream must send again, or at an odd place that no new slot has | Exact. But a server that shuts down waits until its streams have confirmed all of the WAL, so the connector would hold up the user's database. |
| Remember the places that the slot was told | Chosen for restarts. A slot that is made by hand is at the end of the WAL of that moment, and meets one of 64 places only by chance. The census and the look for older rows still run. |
| Look up the weights of the changes that are read ahead | Chosen for traded names. It misses only a trade of the two ends in a table that also has the reverse row with the new weight. |

The first version of the fix for restarts read the rows' versions where the copy had made that needless, which a user with a grant on single columns may not. An old test caught that.
