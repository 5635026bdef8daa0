# The fuzzer of HTTP failed now and then on a sound answer

> Area: the gateway and keys. Status: fixed.

**Found by** CI in a fresh clone.

**How it showed.** `http: a sample gives Ok(false)`. It never came in 1,500 plain runs, and 42 times in a minute with random pauses between the samples.

**Cause.** When a client has shut its side and the answer is slow, the gateway sends the `H` of `HTTP` ahead, to learn whether the client has gone. That is sound HTTP.
The fuzzer judged the answer by its first read.

**Fix.** It reads up to the end of the status. So a node that hangs after that byte is now caught too.

**Test.** `a_status_that_comes_in_two_parts_is_read_whole`.
