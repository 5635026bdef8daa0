# A late release from the console ended a newer booking

> Area: the gateway and keys. Status: fixed.

Four faults were found together.

| how it showed | cause | fix |
|---|---|---|
| A proxy held a release and answered 504. The user released again and booked anew. The held one then ended that booking | The console showed no ticket | Its writes go one at a time, with a ticket. A page's first write shows `renew`, as does any after a failure |
| A tap aimed at carrier 41, long struck out, booked 43 | Only hovering or the focus kept a row from going to a new option, and a finger has neither | A press does nothing for a second after its row is reused |
| An offer whose answer was lost could not be confirmed, and ran out | "Press again" meant the row's Book, which had become Release | The message has its own button, which repeats the claim and leads to Confirm |
| The load `..` could be booked and not released | A release read its load by a path, which browsers shorten | It reads the owner's claims |

**Cost.** Each `renew` costs the graph's other writers a round trip. A release has the gateway go through the graph's claims twice.

**Two more.** A held release stayed valid until the next renewal, so it could end another client's booking for the same owner. The page now renews the tickets as soon as a write
has no answer, and when it is closed. Until that has worked, it says that the request may still take effect. And the look-up called an offer "booked". The API does not tell the two apart, so it says "claimed".

Behind a proxy that drops the ticket's header, that renewal is the write itself, and was sent again every second for as long as the page was open. A receipt now ends it.

**Test.** One for each in `python/tests/test_console.py`, in Chromium.
