# Demand took names that look alike, and `load --delete` took it for roads

> Area: backups, the commands and Python. Status: fixed. Summary: Demand took names that look alike, and `load --delete` took it for roads

**Found by** an outside test of the clients and connectors.

**How it showed.** `set_demand` saved `berlin` beside `Berlin`, so that freight was unserved. `load --delete` of `origin,destination,demand` deleted roads.

**Cause.** Both checks were made only for inserts.

**Fix.** Demand is checked for such names, unless `verbatim_ids` is given. In a graph with demand, `--delete` refuses a column called `demand` or `amount` that is not ignored by name.

**Cost.** None.

**Test.** `test_demand_is_checked_for_names_that_look_alike` and `test_a_table_of_demand_deletes_no_roads` in `python/tests/test_readings.py`.
