# After a long pause of a gateway, a claim that had been released was booked again

> Area: requests and claims. Status: fixed.

**How it showed.** `roundhouse claim` met a paused gateway, and was granted through another. The pair was released. Over 70 minutes later
the gateway woke, and the first attempt booked the pair again, for good. In the same way a late `PUT` could bring a dropped graph back.

**Cause.** A request never expired, but the log's memory of its producer did, and `seq=1` of an unknown name is a new request.

**Fix.** Both clients show a ticket with every write and creation: a number that the log handed out earlier. The log voids all tickets when
it forgets a producer, and those for a name when it is dropped. A client that is still there sends its request again with the ticket in the
refusal. No clock is involved, and no gateway has to notice that a client has hung up.

**Cost.** A client's first write takes one more round trip. So does one write a minute at most while producers are being forgotten, and its
first to a newer graph. The ledger's format and the nodes' protocol changed.

**Test.** `tickets::a_first_request_is_never_applied_again_however_late_its_copy_comes` in the ledger,
`late::a_late_creation_does_not_bring_a_dropped_graph_back` among the contract's tests, and
`test_every_write_shows_the_last_ticket_that_the_client_was_given` in Python.
