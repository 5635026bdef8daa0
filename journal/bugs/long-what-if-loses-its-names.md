# A long what-if on text ids ended in 410

> Area: betweenness, and graphs that fail. Status: fixed. Summary: A long what-if on text ids ended in 410

**Found by.** An outside test of freight.

**How it showed.** A what-if worked for 113 s, and then got `410 batch 3 is no longer readable`. A vertex of its answer had been deleted meanwhile.

**Cause.** It asked the cells for the names of its answer only at the end, as of its old batch.

**Fix.** It copies all names into a temporary file right after the graph, and needs no cell from then on.
Pins, as a stream has them, were the other way. But a cell keeps only two, and loses them in a restart, so a what-if of minutes would still have failed now and then.

**Cost.** A what-if on text ids reads one more table, and takes 24 bytes of disk for each 8 of a name.
The tables are still read one after another, so the last must be begun within the batch's minute.

**Test.** `a_what_if_names_a_vertex_that_was_deleted_over_a_minute_before_it_ends`, in the simulation.
