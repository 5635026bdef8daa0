# `load --owner` with text ids got 413 on small nodes

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** On four nodes of 24 MiB, a file of claims ended with "this graph's cells have the memory to judge only 186 claims at once".
Running it again did not help.

**Cause.** `load` sent 256 claims at a time. A graph with text ids judges only a quarter as many in a job as one with numbers.

**Fix.** It sends 64 at a time if they have text ids, so such a file loads wherever one with numbers does.

**Cost.** Four times the requests. Where even a graph with numbers takes under 256, the load still fails with that message. Halving a refused
request, as `restore` does, would mend that too, but `--settle` must be able to cut the same requests again.

**Test.** `test_small_nodes_take_a_file_of_claims_with_text_ids`.
