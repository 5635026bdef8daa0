# A table of demand became roads, and `set_demand` had none of the checks of `insert`

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of the clients.
- **How it showed:** `load` advised `--weight` for `origin,destination,demand`, and Sioux Falls went from 76 roads to 528. `set_demand` kept the last of two shipments, read a Polars table by columns, and a 3 by 3 matrix as rows.
- **Cause:** The choice of a weight did not know that the graph has demand, and no flag could say "amounts". `set_demand` unpacked whatever it could iterate.
- **Fix:** In a graph with demand, numbers are lengths only by a flag, a length's name or the header `src,dst,weight`. `--amount` reads demand. `set_demand` goes through the reader of `insert`. Both leave trips within a zone out, and count them.
- **Found later** by a tester: Refusals of `set_demand` and `what_if` advised `verbatim_ids=`, `matrix=` and `ignore=`, which those calls lacked. They take the first and the last now, and a matrix of demand gets other advice.
- **What is left:** Three numbers without a header are roads, as in any graph.
- **Test:** `readings.txt`, `a_table_of_demand_is_read_by_its_amounts`, `test_demand_has_the_checks_of_edges`, `test_what_if_and_set_demand_take_what_their_refusals_advise`
