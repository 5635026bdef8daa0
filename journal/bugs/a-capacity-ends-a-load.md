# One capacity gave a graph that was being loaded a switch cost

> Area: the matching. Status: fixed. Summary: A new capacity was counted as a new weight

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** A graph with one `capacity` line, loaded in two manual batches, had a switch cost of 21 and stayed below its optimum.

**Cause.** A change of a capacity, a block or a retirement is reported in the form of an edge's change, and `Applied` counted it among the new weights.

**Fix.** They are counted apart, and from format 18 are no revision, under the exact method and blocks. The edges that a block or a retirement removes still are. It costs nothing.

**Test.** `a_capacity_gives_a_graph_that_is_being_loaded_no_switch_cost`.
