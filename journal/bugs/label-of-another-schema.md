# To-postgres labelled a table with the batch of its namesake in another schema

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** Two connectors with their own `search_path` each kept a table `pairs`. The manual's query gave one's pairs with the other's graph and batch.

**Cause.** Both found `public.roundhouse_results`, whose key is the name as it was typed. Neither looked at what its row said.

**Fix.** A name without a schema, [if it has a namesake](label-is-hidden.md), is labelled in the `roundhouse_results` of the table's own schema, where it can mean only one table. The old row is deleted. The connector also compares its row with what it wrote, every second.

**Cost.** Such a connector needs the right to create a table in that schema, or `--table` with the schema.

**Test.** `test_tables_of_one_name_in_two_schemas_have_a_label_each` in `python/tests/packaged/test_destinations.py`.
