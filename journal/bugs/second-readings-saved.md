# Input with a second reading was saved

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** `steel Acme 9,50` was split at its comma. Rows that said `cancelled` in a comment, or beside a column of ops, were inserted. A list of claims reset its edges' weights to 1. Gephi's directed edges went into an undirected graph, and a 2 by 2 matrix became two edges.
- **Cause:** No check knew these forms.
- **Fix:** Each is refused, with the flag that settles it. One table of cases now runs against both `load` and Python.
- **Cost:** Such input needs that flag.
- **Test:** `the_flag_that_a_refusal_names_settles_it`, `test_load_and_python_read_a_table_alike`, `test_arrays_with_two_readings_are_refused`
