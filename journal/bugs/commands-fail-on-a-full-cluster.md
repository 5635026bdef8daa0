# `load --owner` and `restore --graph` failed on full clusters

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A tester of full clusters got 413 from `load --owner` on three full nodes of 24 MiB. And the last of eight graphs got 507 when they were restored one by one into an equal cluster.

**Cause.** `load` sent 256 claims at once, where the cells judged 130. `restore` used the backup's layouts only if it restored all graphs.

**Fix.** `load` halves a request of claims that gets 413, and counts each half's rows, so that it can be resumed.

**What is left.** A client's own import of 256 still gets 413 there. Cells need 1.5 KiB of working memory for each claim, and four times that with text ids, which the smallest nodes lack.
A gateway could save an import in parts, but it has only one `seq` for them.

`restore --graph` is not mended. Putting each graph where it was passed in one cluster of two, and was undone. Earlier graphs probably spread into the room before the next restore begins.

**Cost.** None.

**Test.** `test_load_sends_fewer_claims_at_once_if_a_batch_takes_fewer`, `a_full_graph_takes_a_file_of_a_thousand_claims`.
