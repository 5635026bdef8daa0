# In Python, 15,000 rows that go both ways were not one atomic write

> Area: backups, the commands and Python. Status: fixed in part.

**Found by** a tester of the clients and connectors.

**How it showed.** The write met a quota, and 20,000 of its 30,000 edges were saved.

**Cause.** Requests were cut at 20,000 updates, after each row had become two. So it was with `one_way`, `reverse_weight`, `closed_ways="delete"`, and an undirected network in a directed graph.

**Fix.** The caller's rows are counted. If they are within the limit, all their updates are one request.

**Cost.** A request has up to 40,000 updates.

**What is left.** Long ids do not fit twice in the 1 MiB of a request, so those rows still go in two. At first the call raised for numbers instead, and an outside test found that it then refused ordinary networks of 19,000 streets.

They cannot go in one: no op stands for both ways, and 9,000 rows of UUIDs are 1.3 MB of ids alone.

**A split parted a row's two ways,** as a network's ways back all came last, and so did the deletes of closed ways. A write that stopped left streets one-way.
Such a write now sends each direction once, and beside its way back, in requests of an even size. That costs two groupings of its table, and its rows' order.

**Test.** `test_no_request_has_one_way_of_a_row_without_the_other`, and `test_rows_that_go_both_ways_are_still_one_request` in `python/tests/test_readings.py`. `test_long_rows_that_go_both_ways_are_one_request` is expected to fail.
