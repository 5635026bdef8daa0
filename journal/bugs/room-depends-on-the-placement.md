# A 507 passed after a restart, and an undrop did not fit where it had been

> Area: moves, growth and room. Status: fixed.

**How it showed.** A tester of full clusters saw five nodes of 32 MiB take 4% more after a restart, with nothing deleted. A tester of the operator's tools dropped a graph
in a full cluster, and its undrop got 507 for good. In the simulation, a graph got back only 63% of its deleted edges.

**Cause.** What fits depends on which cells and relays share a node. The leader placed them by their number, a restart shuffled them, and a refusal moved only whole graphs.

**Fix.** One measure, the *shortage*, gives the bytes that a placement lacks (`memory/shortage.rs`). Admission accepts just if it is zero.

- Before a 507, a best-first search looks for up to eight shifts of single cells and relays that bring it to zero (`leader/placement/repacking.rs`). It also serves an undrop,
  wins back spare room that a restart has cost, and finds nodes for a new layout.
- Balance makes no move that adds to the shortage, or that keeps a dropped graph out.
- A refused graph moves only if it strictly gains room. A neighbour may go to fewer cells than it would choose, if the refused graph strictly gains and it does not lose.

The five nodes take 420,000 edges before their first 507, where they took 320,500 in 0.2.0 and 376,500 with [trials of moves](moves-that-only-seem-to-gain.md) alone.

| option | outcome |
|---|---|
| Send every cell and relay home after a fault | Not built. The 507 would stay, and be as false |
| Shifts alone | Mended five nodes. On three, a restart still let a neighbour shrink, as the ranked nodes for its new layout had failed the trial before |
| Shifts, and the same search for a new layout's nodes | Chosen |

**What is left.** The search is bounded, and only samples the shifts of a large cluster. It does not look for a shift that helps only together with a change of grid.

**Cost.** A refused insert gets 429 for a second or two for each shift. A search takes a thread of the leader's for some tens of milliseconds, at most once a second for each graph and size.
A nearly full cluster may keep several cells of one graph on a node, and balance rests for a minute after a shift.

**Test.** `what_fits_five_nodes_depends_on_neither_restarts_nor_deletes`, and the others in `sim/tests/graphs/moves/refusals.rs`.
