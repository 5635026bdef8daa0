# A plain DELETE that had waited at a paused gateway dropped the next graph of that name

**How it showed.** As [with the clients](late-drop.md), but for a program that sends just what the contract names: a `DELETE`, a `PUT`,
or a producer's first write.

**Cause.** Such a request does not say which graph it means, or when it was sent.

**Fix.** A gateway notices that it has stood still, and for the next second lends such requests the [ticket](late-write.md) that it had
before. A `DELETE` or `PUT` that it holds while it is cut off keeps the ticket of its arrival. So does one that waits for its turn or for
its body, however long that takes. If that is void, the answer is 503. A plain
request that is delayed on its way to a gateway cannot be told from a new one.

**Why no fix exists for that.** Take two runs. In one, a client sends a `DELETE` that a proxy holds, repeats it, and makes the graph anew; the proxy then passes the first on.
In the other, it drops the graph, makes it anew, and drops it again, through the same proxy. The cluster gets the same bytes at the same times, and the contract demands that the second run's last drop be done.
These ways around that were weighed, and each fails:

- A connection's age says nothing, as the proxy opens its own when it passes the request on.
- A challenge, by 412 or a redirect to an address with a ticket, works because only a living client answers it. But the contract promises 200, and plain programs follow neither.
- Answering the first attempt with 503 and doing only a repeat is within the contract. But two held copies pass for an attempt and its repeat, and every `curl` would fail once.
- `Date` and proxies' own timestamps are optional, and from other clocks.
- A setting that refuses every change without a ticket would end it, but only by refusing the plain programs that have the problem. Those that can show tickets are safe already.
- Undoing a request whose answer cannot be delivered fails since the proxy takes the answer.

`a_plain_drop_that_a_proxy_has_held_back_spares_a_newer_graph` is expected to fail.

**Cost.** For a second after a pause, a fresh plain request may get 503 too, if its graph's name has been dropped or created since the pause
began.

**Test.** `requests::a_plain_drop_or_creation_that_has_waited_at_a_gateway_undoes_nothing` and
`requests::a_plain_write_that_has_waited_until_its_producer_is_forgotten_is_not_applied_again` among the simulation's tests of graphs, and
`late::a_plain_drop_is_as_old_as_its_head_however_late_its_turn_comes` among the contract's.
