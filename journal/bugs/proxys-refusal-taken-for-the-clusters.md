# A proxy's own 404 made the clients call a saved write refused, and a graph dropped that was not

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A proxy passed a write on, answered 502, and then had no route for a second. Python and `load` said that no row was
saved, and a claim that was held counted as refused. `drop_graph` returned although the graph was still there. A tester found it, on real
processes.

**Cause.** Both clients went by an answer's status, even if its body was not a gateway's.

**Fix.** Such a 404 or 410 counts as no answer, so no caller takes it for a missing graph or batch. Any other such refusal is treated like a
401: it ends a write only if no attempt is in doubt. In Rust a 401 or 403 no longer ends a drop that is in doubt either, nor does it in
Python.

A tester found that this left out proxies whose errors have a gateway's form, such as `{"error": {"code": "404", "message": "…"}}`. A refusal
now counts as a gateway's only if its code is one that a gateway gives. A proxy that used those very codes still passed for one.

So a gateway's error now has `"from": "roundhouse"`, and no other ends the doubt about a write (`test_a_proxy_that_uses_a_gateways_codes_ends_no_doubt`). A hash of a random number from the request was not needed,
as the word cannot appear by chance, and a proxy that means harm can forge a receipt too. Gateways up to 0.3.0 lack the word, so there a refused write that was in doubt may stay so.
For their sake, an error with a gateway's code at first still ended a read, until a client had seen the word once. So a new client could call a graph missing or dropped while the route was lost.
Now a 404 or 410 without the word is always a proxy's (`test_a_proxy_with_a_gateways_codes_calls_no_graph_dropped`). With a gateway up to 0.3.0, the list of graphs then shows that one is missing, and a missing batch fails as unavailable.

**Cost.** A client that is given the address of some other web server now reports its 404 only when its patience ends, after a minute.
And a proxy must pass error bodies on, as a tester found. Behind one that puts its own page in place of a gateway's 404, a write to a missing
graph stayed in doubt, and a Python client took no other write until that graph existed. After three such pages, both clients now ask for the list of graphs,
which is a 200, and refuse a call that is not in doubt if that lacks its graph (`test_a_write_to_a_missing_graph_ends_…` and the one after it, `a_call_on_a_missing_graph_ends_…`).
A call for a missing batch or source still failed as unavailable. To ask for the newest batch would not tell a hidden answer from a route that comes and goes. So after a page, a call sends `Roundhouse-Avoid-404`, and the gateway's own 404 or 410 comes as 400 (`test_a_read_of_a_batch_that_is_gone_ends_…`, and its twin in Rust).
The list of graphs stays for older gateways, and for a proxy that replaces every error's body.

**Test.** `test_a_proxys_own_refusal_ends_no_doubt` and the two after it in `python/tests/test_retries.py`.
`a_proxys_own_refusal_ends_a_write_only_if_no_attempt_is_in_doubt` and `only_a_gateway_can_say_that_there_is_no_such_graph` in
`crates/tools/client/tests/scripted.rs`.
