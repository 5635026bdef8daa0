# Over TLS and HTTP/1.0, a stream that was cut off looked whole

**How it showed.** A gateway was killed during a download. Python's `http.client` gave 70,281 of 250,000 pairs, and no error.

**Cause.** Such an answer ends with its connection, so a failure must be a reset. That was arranged only for the inner connection behind
TLS. The client's ended with a plain FIN.

**Fix.** The client's connection ends with a reset too, unless TLS has been ended in order.

**Cost.** An idle client with TLS that gives way to a newcomer sees a reset, where it saw a FIN.

**Test.** `nor_to_a_client_that_takes_the_end_of_the_connection_for_the_end_of_the_answer` in `gateway/tests/tls.rs`.
