# The console showed a dropped graph's what-if, and guessed what the gateway had said

> Area: the gateway and keys. Status: fixed.

- **Found by** an outside test of the console.
- **How it showed:** A what-if stayed under its graph's successor. The look-up gave wrong reasons for a load without a carrier, and called a booking a possible offer. Small prices were 0.00, directed roads had no direction, and an optimum hid its switch cost. A release for a replaced graph said nothing, and one that another client had forestalled said "Released". A double click made two notices, and a declined row kept its Release.
- **Cause:** Only the matching's identity was followed. Reasons and terms were worked out from the first few options, and from whether the graph had any deadline.
- **Fix:** The roads' card follows its graph's identity, and checks it again once a what-if is answered. The look-up puts `reason` and `until_ms` into words, and its own reasoning is deleted. A release reports the state that it has read.
- **Cost:** One more request in each poll of a graph with demand.
- **What is left:** A carrier's look-up does not mention offers. An unknown parameter in the page's address gets 400, as on every route.
- **Test:** `test_console_answers.py`
