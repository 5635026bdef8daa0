# A token for reading one graph could stop all writes

> Area: the gateway and keys. Status: fixed.

**How it showed.** Its holder sent each gateway a hundred long polls with an empty chunked body. No write to any graph was answered until
they ended.

**Cause.** A request took one of the writers' turns if it had a body, whatever its method. In the same way, a reader's stalled bodies could
displace writers' large ones, as a token's right is checked only once the request is whole.

**Fix.** GET and HEAD always take a reader's turn. Large bodies whose token may not write wait in a few places of their own.

**Cost.** An eighth more places for bodies, in a cluster with keys.

**Test.** `a_reader_takes_neither_the_turns_of_writers_nor_their_places` in `node/gateway/tests/tls.rs`.
