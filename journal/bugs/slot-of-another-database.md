# A slot of another database stopped a new graph's feed for good

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors, by reading.

**How it showed.** The first start saved the verdict that the slot was gone.

**Cause.** Slots have one set of names for the whole server. The connector made none as the name was taken, saved its position, and only then looked for one in its own database.

**Fix.** It looks before it saves anything, and asks for another `--slot`.

**Cost.** None.

**Test.** `test_a_slot_of_another_database_is_refused_before_a_position_is_saved` in `python/tests/packaged/test_postgres_stops.py`.
