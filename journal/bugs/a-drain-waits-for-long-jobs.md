# While a graph's jobs took several seconds each, a drain took minutes to begin

> Area: moves, growth and room. Status: fixed.

**How it showed.** In the simulation, with rounds of a second and steady writes: the move began after 153 to 168 s, where it now takes 3 to 18.
A full graph would have waited for more room in the same way.

**Cause.** A cell counts for the next layout only between two jobs, and waited two seconds for that. Under steady writes one job follows the
next, so a count succeeded only if it happened to be asked for near the end of one. Each failure also undid what holding updates back had gained.

**Fix.** The leader says how long the cells are to wait: a minute for a move that is needed, and two seconds for a graph that is only large.

**Cost.** A field in the call `CountFor`. No other graph begins a move while the cells wait.

**Test.** `a_drain_begins_soon_although_every_job_takes_several_seconds` in `crates/sim/tests/moves/room.rs`.
