# Which spare columns are passed over

> Area: clients and operators. Status: current. Summary: why only a column's whole name lets it pass, and why notes still do

**The problem.** Every release had found a file whose spare column changed what its rows meant. Any name that ended in one of 19 words passed, such as `status_name`. So did `owner`, and every column beside one of ops, such as `is_deleted`. Their values were watched only for English words such as `cancelled`.

| option | outcome |
|---|---|
| More words for states | Each earlier list had left a hole. |
| Refuse every spare column | It refuses the manual's own `load,carrier,price` for a graph without weights, and every index that pandas writes. |
| Pass over only an index, and numbers whose header gives them a role | Built and undone. It closes the hole and needs no watch over values. But over 20 of our own tests needed `--ignore`, and an outside test's plain `load,carrier,price,note` no longer loaded. Every program with such a column would break, for a state that someone has filed under `note`. |
| Pass over a column only if its whole name says what it holds | Chosen, for `load`, `insert`, `apply` and `set_demand` alike, with or without a column of ops. |

**The cost.** `Carrier Name`, `pickup_city` and `owner` need `--ignore` or `ignore=`, which the refusal spells out. A state in another language under the very name `note` is still saved (`test_a_row_that_a_note_cancels_in_another_language_is_refused` is expected to fail).

**Wrong guesses.**
- We refused `Total` at the right end of any edge, as in a matrix. A test reminded us that a carrier may have that name, so only matrices do.
- We meant to delete Python's search for ops in spare columns. `delete` passes spare columns over, since its tables mostly have some, and that search is all that keeps it from deleting a change feed's inserts.
- We meant to delete the exception for OSMnx, but the manual's command relies on it. It now takes the exact header.
