# An upgrade from 0.3.0 or earlier stops all nodes, and withdraws their results

> Area: the log, disks and recovery. Status: open. Summary: After an upgrade from 0.3.0 or earlier, old results answer 410, and so do plain reads under an open manual batch

**Found by** a reading of the promises against the changelog.

**How it shows.** All nodes must stop. Results from before answer 410 at once, and not after their minute. If a manual batch was open with updates, plain reads answer 410 until its client closes it. No edge, claim or receipt is lost.

**Cause.** Release 0.4.0 [deleted the methods of those formats](../old-methods.md), and the present ones come to other pairs.

**Why nothing short of those methods mends it.** A published batch has one result for good, and only the old method can compute its pairs again. So a new result needs a new number.
The open batch has the next one, as its receipts have said, and only its client may end it. Any later number would have to reflect its updates. Bringing the old methods back was not tried.

**What is mended.** This release keeps the methods of 0.4.0, so that upgrade goes one node at a time and keeps every result. `this_program_can_run_beside_the_last_release` fails if a later one does otherwise.

**Test.** `a_folder_of_format_16_shows_a_result_while_its_manual_batch_is_open` is expected to fail.
