# From-kafka stopped at sound keys if its graph's name was a number

> Area: connectors and the chart. Status: fixed. Summary: From-kafka stopped at sound keys if its graph's name was a number

**Found by** an outside test of the clients and connectors.

**How it showed.** The graph `2027` stopped for good at the key `2027,40`. Release 0.4.0 has it too.

**Cause.** The graph's name was cut out of each key, also where it was an id or a part of one.

**Fix.** Such a name may be any whole number of the key that is written so, or none. A key passes if one of those readings does.

**Cost.** None. The same test once saw a stop at the key `{"src":"x","dst":"x "}`, which was not looked into.

**Test.** `test_a_graphs_name_may_be_a_number_that_keys_have_too` in `python/tests/packaged/test_kafka_model.py`.
