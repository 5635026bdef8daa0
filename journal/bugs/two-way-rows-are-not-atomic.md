# In Python, 15,000 rows that go both ways were not one atomic write

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** The write met a quota, and 20,000 of its 30,000 edges were saved.

**Cause.** Requests were cut at 20,000 updates, after each row had become two. So it was with `one_way`, `reverse_weight`, `closed_ways="delete"`, and an undirected network in a directed graph.

**Fix.** The caller's rows are counted. If they are within the limit, all their updates are one request.

**Cost.** A request has up to 40,000 updates. If over about 30,000 are a mix of ops and have long numbers for ids, they fit 1 MiB in no form, and the call raises before it sends any, as `apply` does.
Long text ids cannot fit twice either. Those rows still go in two requests, as the manual now says, since to raise would stop programs that load them.

**Test.** `test_rows_that_go_both_ways_are_still_one_request` in `python/tests/test_readings.py`.
