# A read that raced a drop lacked `Roundhouse-Ids`, and Python turned `007` into 7

> Area: the gateway and keys. Status: fixed.

**Found by** a tester of recorded runs.

**How it showed.** The 200 had none of the headers that describe its graph, so the clients read text ids as numbers.

**Cause.** They were added after the route had run, from a second search for the name in the raw path.

**Fix.** They come from the graph that the route found, which keeps its last results for that.

**Cost.** None.

**Test.** `a_read_that_races_a_drop_is_stamped_from_the_graph_that_it_read` in `sim/tests/graphs/dropped.rs`.
