# A restore could put both twins of a cell into one zone

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** The backup of a full cluster without zones was restored into one that had them. The status then warned that cells were not spread over zones.

**Cause.** The backup's workers were paired with the cluster's by their roles, memory and ids alone. No saved data was at risk: the keepers of a checkpoint are
chosen by zone whatever the layout says, and it becomes stable only once it is spread. But with that zone down, the cell's results would stop until it had been rebuilt, if there was room for that.

**Fix.** The backup notes its workers' zones, and they are paired zone by zone. If the layouts would still put twins into one zone that were not so before, the cluster
is no equal, and the graphs are placed in the ordinary way.

**Cost.** A nearly full backup may not fit a cluster whose zones are otherwise.

**Test.** `the_replicas_of_a_cell_are_not_put_into_one_zone` in `crates/tools/backup/src/layouts.rs`.
