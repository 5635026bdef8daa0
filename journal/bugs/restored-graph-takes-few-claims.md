# A full backup of 0.2.0 no longer fitted, and then restored graphs took few claims

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A tester of the fixes restored a full node of 24 MiB with text ids, which 0.2.0 had filled, into its equal, and got 507.
After a first mending, a restored graph with text ids took only 87 claims a batch there, and answered an import of 256 with 413.

**Cause.** A backup's placing did not say how much [room for claims](lean-graphs-judge-few-claims.md) its graph had. At first every restored graph got the new amount, which is up to 96 KiB more a cell than 0.2.0 gave. Then none did.

**Fix.** A placing has its layout's `claims_min`, and the restored graph gets that. One of 0.2.0 has none, so its graph is as it was, until it moves.

**Cost.** A further field in format 16, and in a backup's layouts. Release 0.2.0 ignores the latter.

**Test.** `graphs_with_text_ids_that_the_last_release_has_filled_fit_an_equal_node` fails the first way, and `a_restored_graph_with_text_ids_takes_a_whole_import` the second.
