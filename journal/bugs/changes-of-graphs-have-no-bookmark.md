# Creations, quotas, drops and undrops were answered without a bookmark

> Area: the gateway and keys. Status: fixed in part.

**Found by** an outside test of the gateway.

**How it showed.** Their answers had no `Roundhouse-Bookmark`, which the manual promises for every answer about a graph.

**Cause.** The header was added with those that need the graph, and only to a `GET` or a `POST` whose graph was at hand.

**Fix.** Every successful answer under a graph's path has the bookmark and the history. It costs nothing.

**What is left.** A bookmark stands for updates. A cluster that has gone back and lost only such a change, and no update, still honours it.

**Test.** `every_change_of_a_graph_is_answered_with_a_bookmark`.
