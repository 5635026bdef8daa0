# The console showed false things as current

> Area: the gateway and keys. Status: fixed.

**Found by** a tester of the console, in Chromium. No press acted on another pair than its row's.

| how it showed | cause | fix |
|---|---|---|
| A link to the load `PO#12` ended the polling, and the page stayed "healthy" | The id went into the request as it stood, and only a poll that succeeded set the next timer | The id is encoded. Any failure marks the page stale, and polling goes on |
| A load was told that it could take a fully claimed fleet | Only four holders are listed | It is told so only if one of those has no claim |
| A search for `"L1 "` showed `L1` | Every id was trimmed | Only numbers are, and such spaces are shown as `␣` |
| A new graph showed its namesake's booking and charts | The page knew only the name | It asks for the graph's id with each poll |
| A carrier's claims were struck out | They had left its eight heaviest edges | Its other loads are looked up too |
| A late refusal appeared under another load | It did not name its pair | A late outcome does |
| An offer could not be confirmed after a reload, and could after its end | The button belonged to one message | A claimed load has a button too, and the message follows the claim |
| Old figures lost STALE when a paused gateway resumed | The leader's status came before its results | A result's batch is compared with the status |
| A best matching was at 99.9%, and an undrop was traffic | A product was rounded down; a new name's whole count was added | The ratio comes first; a new name adds nothing |
| On a phone, outcomes were out of sight and names were cut | The options are taller than the screen | The outcome sticks to its bottom, and names wrap |

**Cost.** One more request a poll, and up to 20 more while a large fleet is looked up.

**Tests.** Those after `find` in `python/tests/test_console.py`.
