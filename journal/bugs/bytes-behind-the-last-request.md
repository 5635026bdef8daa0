# A request with a line break too many got a reset in place of its answer

> Area: the gateway and keys. Status: fixed.

**How it showed.** A client ended its body with a line break that its length left out, said `Connection: close`, and read to the end. It got a reset.
A long answer was cut off by it.

**Cause.** The gateway closed the socket with those bytes unread, and the kernel then resets the connection and drops what it has yet to send.

**Fix.** If bytes are waiting behind the last request, the client is heard out, as it is after a refusal.

**Cost.** One more system call at the end of such a connection.

**Test.** `bytes_behind_the_last_request_do_not_cost_its_answer` in `node/gateway/tests/server.rs`.
