# A stray mark made a twin of a truck

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** One `40*` among numbers had `load --create` choose text ids, so truck 40 got two loads. 0.2.0 named the bad row.
Likewise a last row `Total,2,16` became an edge, and `1 -> 40` one to the vertex `->`.

**Cause.** All but amounts and missing values counted as names.

**Fix.** In a column with numbers, one with marks around it is a bad number, unless it begins with `#` or `@`. So is `Total`. An arrow is a name only in quotes.
At first that held in any column. A tester of the fixes found that files whose ids were all like `_40` were then refused.

**Cost.** None.

**Test.** `test_a_stray_mark_gives_no_graph_text_ids` and `test_totals_and_arrows_become_no_vertices`.
