# The graphs that a cluster begins with share an id

> Area: requests and claims. Status: fixed.

**Found by** a tester of the tools' fixes. Release 0.2.0 has it too.

**How it showed.** Both graphs were dropped, and `compat` was brought back as `routes`. A late copy of the drop of `routes`, with `graph_id=0`, then dropped it.

**Cause.** Both have the id 0, so only their names tell them apart.

**Fix.** Under any one name, clients now see 0 for one of them and 1 for the other. `routes` has 1 under any other name, and `compat` has it under the name `routes`. That follows from the name, so nothing new is stored.
Giving `routes` the id 1 for good would have failed a load that runs across the upgrade.

Two of the same kind came up. An undrop of `compat` as `routes` passed for a repeat while `routes` was still there, and got 200. And a forced recovery gave a graph back the id that a lost undrop had replaced.

**Cost.** A program that renames one of them so must read its id again. One that was renamed under format 15 keeps 0 until its next undrop.

**Test.** `test_a_late_drop_of_one_first_graph_spares_the_other` and the two after it, and `a_late_drop_spares_a_graph_that_the_lost_history_gave_a_new_id`.
