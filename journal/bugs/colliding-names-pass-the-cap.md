# Colliding names take a node past its cap

> Area: the matching. Status: fixed.

**Found by** a tester of moves.

**How it showed.** With names that share an FNV-1a in eights, a node of 96 MiB took 239,570 edges where 199,745 fit, and peaked at 99 MiB.

**Cause.** The matching charges a request once for each id, and such names travel under one id. A cell also kept two lists without a budget: what each id stands for, and the changes to its aliases' pairs.

**Fix.** The measure charges by ids that tell the texts apart. A cell keeps an id's meaning only while the request's `Namer` can remember it, and marks a new alias in its own entry.
It adds up a change at once if it has the edge, and otherwise writes it straight into the message. No result changes. That node now takes 199,745 edges, and peaks at 85 MiB.

**Cost.** A gateway looks each end up in a hash table while it packs a request with text ids.

**The messages had no bound.** A home sent 32 bytes for each changed pair of an alias, all at the job's end, and nothing was charged for that. It was known from the code, and a test then showed more:
one fleet with a colliding name and 400,000 new pairs sent 6,399,168 bytes in one message. A message may take 1.7 MiB of that cell, and a frame 6 MiB.
From format 18 there are no such messages. The cell of an edge asks its measure for the mates of its aliases, whose edges it goes through anyway. That also saves such a job an exchange. Format 17 keeps the old way, until the upgrade is over.

Chosen names still share a row. To spread them, a name's place would have to come from a seeded hash, and its id could no longer be its term in the digests.

**Tests.** `the_pairs_of_a_fleet_with_a_colliding_name_need_no_message_…`, `a_matching_keeps_colliding_names_apart_…` with each method and across the change of format, `colliding_names_are_charged_as_much_as_others` and `a_cell_with_colliding_names_stays_within_what_was_reserved_and_what_was_forecast`.
