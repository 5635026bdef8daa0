# `load` misread NetworkX's edge lists

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** With costs, the freight's `weight` was taken beside `cost`. So was a `weight` within another attribute. Names in Latin-1 became one vertex. Lists with tabs or NumPy's numbers were refused, as were Parquet's UUIDs and `1.000` in Matrix Market.
- **Cause:** The line was decoded with replacement characters, and searched for the text `'weight':`.
- **Fix:** The ends stay bytes, and the dict is split into its own keys and values. UUIDs are read as their text, and a point in a graph format is decimal.
- **Cost:** None.
- **Test:** `graph_formats_are_read_as_their_programs_write_them`, `test_a_uuid_in_parquet_is_the_vertex_that_it_is_in_python`
