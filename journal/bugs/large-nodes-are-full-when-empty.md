# Three nodes of 16 GiB were full with 5.7% of their memory in use

> Area: moves, growth and room. Status: fixed.

**How it showed.** A graph of lone edges got 507 at 20.7M of them, and at 19.8M on nodes of 2 GiB. `plan` asked for 159 nodes of 256 GiB for 5B edges and 100M vertices.

**Cause.** A cell numbers its vertices in 24 bits, so each was charged a 16-millionth of the cell's room. A graph got more cells than nodes only for the sake of cores, and never over 64.

**Fix.** Vertices are charged their memory until slots become scarce, and a full graph gets more cells on each node. [large-nodes.md](../large-nodes.md) has the design and its costs.

**Tests.** `a_sparse_graph_is_full_only_when_it_really_takes_most_of_the_memory`, `a_sparse_graph_is_charged_no_more_on_large_nodes_than_on_small_ones`,
`with_real_charges_a_cell_is_still_full_before_its_slots_run_out`.
