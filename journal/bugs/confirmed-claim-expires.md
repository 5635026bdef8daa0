# A confirmed claim ran out, and a backup invented its deadline

> Area: requests and claims. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** One batch had a claim without a duration, and then `expire_claim`. The claim stayed if its cell had any other deadline or text ids,
and otherwise ran out. A backup of a graph with text ids gave it the deadline, and later backups failed.

**Cause.** A cell without deadlines did not note such claims. Cells with text ids hear of claims last, and the backup's judge did not.

**Fix.** From format 16 every claim sets its pair's term. The judge runs each job in that job's format, and gets a text graph's claims last.

**Cost.** A cell without deadlines lists its job's claims too, as one with any deadline always did: 32 bytes each.

**Test.** `a_claim_outlives_the_expire_claim_of_its_batch_…`. `released_costs_text_ids_directions_and_deadlines_…` replays the old rule.
