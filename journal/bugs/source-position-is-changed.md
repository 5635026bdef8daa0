# A source's position that was not UTF-8 was saved with other bytes

> Area: the gateway and keys. Status: fixed.

**Found by** an outside test of the gateway.

**How it showed.** `m%FCller` and `m%F6ller` both got 200, and came back with U+FFFD.

**Cause.** Only the three parameters for ids were checked before the query was decoded.

**Fix.** Every value that a route reads must be UTF-8, or the request gets 400. It costs nothing.

**Test.** `the_batch_of_a_request_that_only_moves_a_source_is_published` sends one first.
