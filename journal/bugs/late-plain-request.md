# A plain DELETE that had waited at a paused gateway dropped the next graph of that name

**How it showed.** As [with the clients](late-drop.md), but for a program that sends just what the contract names: a `DELETE`, a `PUT`,
or a producer's first write.

**Cause.** Such a request does not say which graph it means, or when it was sent.

**Fix.** A gateway notices that it has stood still, and for the next second lends such requests the [ticket](late-write.md) that it had
before. A `DELETE` or `PUT` that it holds while it is cut off keeps the ticket of its arrival. So does one that waits for its turn or for
its body, however long that takes. If that is void, the answer is 503. A plain
request that is delayed on its way to a gateway cannot be told from a new one.

**Cost.** For a second after a pause, a fresh plain request may get 503 too, if its graph's name has been dropped or created since the pause
began.

**Test.** `requests::a_plain_drop_or_creation_that_has_waited_at_a_gateway_undoes_nothing` and
`requests::a_plain_write_that_has_waited_until_its_producer_is_forgotten_is_not_applied_again` among the simulation's tests of graphs, and
`late::a_plain_drop_is_as_old_as_its_head_however_late_its_turn_comes` among the contract's.
