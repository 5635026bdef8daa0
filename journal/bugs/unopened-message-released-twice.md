# A message that no cell opened gave its room back twice

> Area: memory. Status: fixed.

**Found by** a tester of the core's fixes, in an upgrade with a stuck job.

**How it showed.** An old cell sent messages for rounds that a new cell never took. The count of early bytes then went below zero, which ends the node.

**Cause.** Such a message stayed in the mailbox, and each later round released its bytes again.

**Fix.** A mailbox drops what it has passed over. Apart from that, a stuck job now waits until all nodes are upgraded.

**Cost.** None.

**Test.** `a_message_that_is_never_opened_gives_its_room_back_once`.
