# The 507 advised more memory to a graph that could not use it

> Area: memory. Status: fixed.

**How it showed.** One node of 1 GiB was full at 14.5 million vertices, with a peak of 615 MiB, and its 507 advised `up --memory`. A node of 4 GiB holds 16.7 million.

**Cause.** A cell numbers its vertices in 24 bits. From about 600 MiB a vertex is charged for its number, and not for its memory. The advice was the same at every size.

**Fix.** On such a layout the 507 advises more nodes, and says that larger ones would hold no more vertices. `docs/growing.md` gives the limit.

**Cost.** None. The limit itself stays.

**Test.** `more_memory_is_advised_only_while_it_holds_more_vertices`, in `node/gateway/src/routes/updates.rs`.
