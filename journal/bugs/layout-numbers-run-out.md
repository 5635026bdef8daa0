# After 430 forced recoveries, creating a graph crashed the log's nodes

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A cluster of one forces a recovery whenever it is put back from a copy, so a test rig can get that far. `PUT` then made it panic.

**Cause.** Each generation took ten million of the four billion numbers for layouts, and the next number overflowed.

**Fix.** After the first hundred, a generation takes 50,000, which lasts for all 65,535. One that needs more goes on into the next one's.

**Cost.** None.

**Test.** `every_generation_has_numbers_of_its_own_for_its_layouts` in `ledger`.
