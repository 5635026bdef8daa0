# The status advised more memory where that gave a sparse graph no more room

> Area: moves, growth and room. Status: fixed.

**How it showed.** On nodes of about 600 MiB or more, [a 507 no longer advises more memory](507-advises-useless-memory.md). The warning of a
cluster that is nearly full still did.

**Cause.** The leader words the warning, and only the matching knew that its cells had as many slots as they can have.

**Fix.** Every measure can say so, and the leader asks that of the largest graph.

**Cost.** None.

**Test.** `the_warning_advises_more_memory_only_while_it_would_hold_more_vertices` in `testing/sim/tests/growth.rs`.
