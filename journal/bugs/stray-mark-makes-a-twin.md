# A stray mark made a twin of a truck

**Found by** a tester of the clients.

**How it showed.** One `40*` among numbers had `load --create` choose text ids, so truck 40 got two loads. 0.2.0 named the bad row.

**Cause.** Since codes such as `2024-001` count as names, all did but amounts.

**Fix.** A number with marks around it is a bad number, unless it begins with `#` or `@`.

**Cost.** None.

**Test.** `test_a_stray_mark_gives_no_graph_text_ids`.
