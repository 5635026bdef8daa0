# A plain write, DELETE or PUT acted although its client had hung up long before

> Area: requests and claims. Status: fixed.

**How it showed.** A program gave up on a paused gateway, closed its connection, and went on through another. When the gateway woke, it
saved the write, made the claim or closed the batch. A request that a cut network delivered late did the same.

**Cause.** The server never looked whether the client was still there.

**Fix.** Before a request that changes something is routed, the server asks the kernel whether its client has finished sending. If so, it sends
the answer's first byte ahead: a closed socket answers with a reset, and one that is only half closed does not. The task that speaks TLS passes
both on. A connection that is surely under 0.75 s old is spared this.
A request whose hang-up never arrives looks in every byte like a new one, so only a [ticket](late-write.md) or a graph's id can stop that.

**Cost.** One system call for each write, and one for each read of TLS. A client that closes its sending half on an older connection waits 0.1 s longer, and gets the
first byte in a packet of its own. A reset that takes longer than that is missed. An idle gateway wakes four more times a second.

**Test.** `late::a_plain_request_acts_if_its_client_has_only_finished_sending_and_not_if_it_has_hung_up` among the contract's tests, and
`a_write_acts_if_its_client_has_only_finished_sending_and_not_if_it_has_hung_up` among the gateway's tests of TLS.
