# Feeds stopped without a reason, or too early

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** A restart after a migration that rewrote the table said to drop the graph. A forced recovery ended a connector as taken over. At a bad row of the copy, rows before it were not saved.

**Cause.** Rewritten rows have the migration's older transaction id, as if the server had gone back. A recovery gives each source a new version. The copy sent only full requests.

**Fix.** In a table that has been rewritten, an older row leads to a new copy of the weights. On 409 the connector reads the position, and goes on from there if it wrote that itself. The copy sends what it has.

**Test.** `test_a_restart_may_follow_a_migration_that_began_before_a_write`, `a_new_version_is_no_rival_if_the_position_is_its_own` and `test_the_rows_before_a_bad_one_are_saved_once`.

**Cost.** None.
