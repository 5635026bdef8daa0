# A cluster whose addresses had been edited stopped publishing once nodes restarted

> Area: moves, growth and room. Status: fixed.

**How it showed.** The ports of a stopped cluster were changed in its configuration. All was well until its gateways were
restarted, and then reads got 503 for good.

**Cause.** A node took the file's addresses at its start, and then overwrote them with the log's, which are those that the nodes
joined with.

**Fix.** The log's address counts only for a node of which none is known, from the file or from that node's own greeting.

**Cost.** None.

**Test.** `test_nodes_keep_to_edited_addresses` in `python/tests/test_addresses.py`.
