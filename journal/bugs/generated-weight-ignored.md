# From-postgres gave every edge the weight 1 if the column `weight` was generated

> Area: connectors and the chart. Status: fixed.

**How it showed.** A table had `weight GENERATED ALWAYS AS (…) STORED`. The connector ran without a word, and the matching ignored the weights.

**Cause.** Postgres does not replicate such columns, so the connector left them out of its list. The table then seemed to have no weights.

**Fix.** It refuses a generated end or weight, and says why.

**Cost.** None.

**Test.** `test_a_generated_weight_is_not_passed_over` in `python/tests/packaged/test_postgres_stops.py`.
