# The check of keys looked at their numbers, and not at their bytes

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** Deleted offers stayed if one producer padded its keys. A directed graph's compacted topic, keyed with the lesser end first, lost one way of each street. A quoted key stopped a sound feed.

**Cause.** Keys were compared as numbers, in either order, and quotes counted as part of their frame.

**Fix.** Each key rules out some ways of padding, signing, quoting, escaping and ordering, and one way of each must be left.

**Test.** `one_edge_has_one_spelling_of_its_key` and `compaction_needs_one_order_of_the_ends_unless_the_graph_is_undirected`.

**Cost.** None.
