# Python booked one load twice, as a UUID and as its text

**How it showed.** A load was inserted as a `UUID`, came back from `to_polars()` as text, and was inserted again under that. Both were claimed.

**Cause.** A name's id is the hash of its `repr`, and Arrow's columns have its `str`.

**Fix.** A client that knows a name takes its text for the same vertex. If it already knows that text as a vertex of its own, the name raises.

**Cost.** One more entry for each name. Giving both forms one hash would also have helped two processes that each know only one form. But saved graphs have
the ids of both, and would have lost their vertices. So those two processes still disagree, until the cluster itself keeps names.

**Test.** `test_the_text_that_is_given_back_for_a_name_is_the_same_vertex` in `python/tests/test_names.py`.
