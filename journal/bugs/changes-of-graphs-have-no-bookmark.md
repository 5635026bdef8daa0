# Creations, quotas, drops and undrops were answered without a bookmark

> Area: the gateway and keys. Status: fixed.

**Found by** an outside test of the gateway.

**How it showed.** Their answers had no `Roundhouse-Bookmark`, which the manual promises for every answer about a graph.

**Cause.** The header was added with those that need the graph, and only to a `GET` or a `POST` whose graph was at hand.

**Fix.** Every successful answer under a graph's path has the bookmark and the history.

**The second fix.** A bookmark stood only for updates, so a cluster that had lost just such a change still honoured it. From format 18, each takes a position as a request does, and its gateway learns the newest bookmark before it answers.
The witnesses' second bookmark, of tickets, would have made the header longer, and "the greatest, compared as text" would no longer have covered both.

**Cost.** One more round trip for such a change. If the leader is lost just then, the answer is 503 although the change is done. A purge of a dropped graph takes no position, as the cluster also purges by itself.

**Test.** `every_change_of_a_graph_is_answered_with_a_bookmark_that_stands_for_it`.
