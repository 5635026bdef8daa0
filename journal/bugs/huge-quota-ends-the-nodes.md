# A quota of 2^64 − 1 and one offer ended the log's nodes

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of the clients.

**How it showed.** A graph of one cell had the greatest quota, meant as no limit. A claim with `ttl_ms` ended the leader, and its repeat ended the next. Release 0.2.0 did not have this.

**Cause.** An offer may pass a quota by a sixteenth, and that sum overflowed. Release builds had just begun to check for overflow.

**Fix.** The sum saturates. Clippy's `arithmetic_side_effects` then listed the unchecked arithmetic in a node's crates, and we looked at what numbers from outside can reach.

| number | outcome |
|---|---|
| `cores` | ended a node at its start. It now counts as 4,096 at most |
| `memory_bytes` | is added up over nodes, and multiplied by percentages. It now counts as 8 TiB at most |
| `round_delay_ms` | overflowed in the plan. Over a day is refused |
| `seq`, tickets, versions, batches, bookmarks | are compared with the cluster's own before anything is added |
| durations, lengths, `k`, `limit`, `wait_ms`, `batch_pause_ms` | are bounded where they are read |
| the wall clock | has at most 44 bits of milliseconds on Linux, and is 0 before 1970 |

**Cost.** None.

**Test.** `no_number_in_a_request_ends_a_node` sends 10,000 requests with extreme numbers to the routes of `/openapi.json`. `no_number_in_the_configuration_ends_a_node` is beside it, in `tests/contract/extremes.rs`.
`no_number_from_outside_overflows` mixes such numbers and jumping clocks into the cluster state's random histories. All three failed before.
