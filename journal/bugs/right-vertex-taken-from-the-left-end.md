# From-kafka deleted another vertex's edges for a `delete_right` that had both ends

> Area: connectors and the chart. Status: fixed.

**How it showed.** With `--src load --dst carrier`, a `delete_right` with load 12 and carrier 40 removed the edges of carrier 12. `capacity`
did likewise. The HTTP API and `load` refuse such an update. A tester found it, on real processes.

**Cause.** An op on a vertex takes that from `src`, and the connector did not look at `dst`.

**Fix.** Such a record is bad, unless it is CSV with its capacity in the place of `dst`. A `delete_left` or `delete_vertex` with both ends
is still taken, since its `src` is on the side that it names.

A tester found that this fix at first refused every capacity under `--dst capacity`, where the two are one field. That is taken again.

**Cost.** A source that fills `dst` of these records with some value must leave it out, or null.

**Test.** `an_op_on_a_right_vertex_is_refused_if_the_record_has_both_ends` in `crates/tools/connectors/src/inward/records/tests.rs`.
