# A change of weights hid behind a change of a table's parents

> Area: connectors and the chart. Status: fixed in part. Summary: `from-postgres` missed weights that changed while the table, its parent or a new partition was attached elsewhere

**Found by** an outside test of [the fewer copies](upkeep-starts-a-copy.md), on Postgres 15 and 18. An audit compares only the ends, so a lost change of a weight needs a copy.

| how it showed | cause | fix |
|---|---|---|
| A partitioned table was attached to a parent that is published with `publish_via_partition_root`, updated and detached. Release 0.4.0 copied it | The stream names the parent and the leaf, and never the table | Attaching alters every column. If all that are read have been altered, and the publication could have such a parent, the table is copied |
| The table was published through its grandparent, and updated while its parent was detached. Release 0.4.0 misses that too | The stamp had no ancestors | It has their versions |
| The audit failed for ever for a table named `tree`, or with a column `is_attached` | The query's own names hid them | They are qualified |

**Cost.** Under such a publication, one migration that alters both ends and the weight of a partitioned table causes a copy. A position of 0.4.0 has no ancestors, so its first audit misses the second case.

**Open.** One transaction that creates a partition, detaches it, changes a weight and attaches it again passes for one that has only created it. Release 0.4.0 has that too. Comparing `cmin` as well as `xmin` might tell, and was not tried.
On Postgres 13, a running connector had no later change within 20 s of the second case. That was not looked into.

**Tests.** `test_no_weight_hides_behind_a_change_of_parents`, whose case `fresh` is expected to fail, and `test_a_table_may_have_the_names_that_the_audit_uses`.
