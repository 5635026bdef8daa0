# Colliding names take a node past its cap

> Area: the matching. Status: fixed.

**Found by** a tester of moves.

**How it showed.** With names that share an FNV-1a in eights, a node of 96 MiB took 239,570 edges where 199,745 fit, and peaked at 99 MiB.

**Cause.** The matching charges a request once for each id, and such names travel under one id. A cell also kept two lists without a budget: what each id stands for, and the changes to its aliases' pairs.

**Fix.** The measure charges by ids that tell the texts apart. A cell keeps an id's meaning only while the request's `Namer` can remember it, and marks a new alias in its own entry.
It adds up a change at once if it has the edge, and otherwise writes it straight into the message. No result changes. That node now takes 199,745 edges, and peaks at 85 MiB.

**Cost.** A gateway looks each end up in a hash table while it packs a request with text ids.

**What is left.** The messages to other cells take 32 bytes for each changed pair of an alias, and have no charge of their own. In a bulk load they fit what is reserved.
Chosen names still share a row. To spread them, a name's place would have to come from a seeded hash, and its id could no longer be its term in the digests.

**Tests.** `colliding_names_are_charged_as_much_as_others` and `a_cell_with_colliding_names_stays_within_what_was_reserved_and_what_was_forecast`.
