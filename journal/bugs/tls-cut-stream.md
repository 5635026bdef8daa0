# Over TLS and HTTP/1.0, a stream that was cut off looked whole

> Area: the gateway and keys. Status: fixed.

**How it showed.** A gateway was killed during a download. Python's `http.client` gave 70,281 of 250,000 pairs, and no error.

**Cause.** Such an answer ends with its connection, so a failure must be a reset. That was arranged only for the inner connection behind
TLS. The client's ended with a plain FIN.

**Fix.** The client's connection ends with a reset too, unless TLS has been ended in order. That was not enough, as Python's `ssl` takes
even a reset for the end. So such a stream is first collected on the disk, and sent with its length.

**Cost.** Over TLS and HTTP/1.0, a download begins only when the gateway has all of it, and only four of over 1 MiB run at once. An idle
client with TLS that gives way to a newcomer sees a reset, where it saw a FIN.

**Test.** `a_stream_comes_with_its_length_to_a_client_that_knows_no_chunks` in `node/gateway/tests/tls.rs`, and the test before it.
