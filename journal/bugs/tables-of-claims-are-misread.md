# Tables of claims booked and declined pairs that nobody had named

> Area: requests and claims. Status: fixed.

**Found by** two outside tests of the clients.

**How it showed.**

- `claim_many(frame.to_dict())` booked the row numbers, and `decline({"left": "21", "right": "50"})` deleted the pair (2, 5). NumPy's records of `right, left` were swapped.
- `group` was lost from a pandas index, and from outcomes that were handed back to confirm them. Half a load was then booked for good.
- `decline(offers, ttl_ms=300_000)` took the duration that the offers had had.
- `claim-many` booked `12,4` when the program before the pipe had died within `12,40`.

**Cause.** Claims had readers of their own in both clients, without the checks that `insert` and `load` have gained.

**Fix.** Python takes their columns through the same functions as those of `insert`, and records by the names of their fields. Outcomes keep a column `group`, in the command too. The argument of `decline` holds for every row.
The command's own parser is gone: `load/claims.rs` reads rows from the same `Table` as a load, and ids and numbers by the same rules.

**Cost.** `claim-many` first asks what ids the graph has. A pipe's last line needs its newline, and a name such as `NULL` its quotes, as for `load`.

**Tests.** `test_offers_keep_their_groups_when_they_are_confirmed`, and the five after it.
