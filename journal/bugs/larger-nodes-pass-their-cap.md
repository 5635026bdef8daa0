# A plain load took a node of 448 MiB to 478, and deletes and a refill took one of 256 to 295

> Area: memory. Status: fixed.

**How it showed.** One node was filled to its first 507 with loads of 300 edges each. No fault was needed. Nodes of 64 MiB held, and so did loads of 186 edges.

**Cause.** Each leaf of a vertex with over 232 edges was a block of the allocator's, of about 1 KB. Leaves that grew, split or went left holes of under a page,
which stay resident and which pages of records do not fit. That waste grows with the heap, and the budget had a constant for it. The tests counted the bytes that were asked for.

**Fix.** Leaves lie in slabs of eight sizes, where the last fills any hole, as shorter lists always did. And a sixteenth of all memory beyond 64 MiB is kept back for the allocator.

**Cost.** Room: none up to 64 MiB, 12 MiB of 256, 60 MiB of 1 GiB and 252 MiB of 4 GiB. A leaf is copied whenever it grows or shrinks by an eighth. Checkpoints are as they were.

**Test.** `a_larger_node_stays_within_its_cap_when_lone_edges_take_the_room_of_deleted_hubs`, in `tools/roundhouse/tests/contract/bounds.rs`, which reads the peak resident memory of a real node.
