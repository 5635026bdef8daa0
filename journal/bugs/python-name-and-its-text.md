# Python booked one load twice, as a UUID and as its text

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A load was inserted as a `UUID`, came back from `to_polars()` as text, and was inserted again under that. Both were claimed.

**Cause.** A name's id is the hash of its `repr`, and Arrow's columns have its `str`.

**Fix.** A client that knows a name takes its text for the same vertex. If it already knows that text as a vertex of its own, the name raises.

**Cost.** One more entry for each name. Giving both forms one hash would also have helped two processes that each know only one form. But saved graphs have
the ids of both, and would have lost their vertices. So those two processes disagreed until the cluster itself kept names.

**Test.** Hashed names are gone. `test_two_clients_cannot_book_one_uuid_twice` in `python/tests/test_text_ids.py` tests the text ids that replaced them.
