# The status listed a sound node beside the lost one whose checkpoints it was taking over

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A test of the simulation found it when format 18 shifted its timing. For a moment, a checkpoint was "not confirmed on nodes [35, 13]", of which only 35 was silent.

**Cause.** All holders that lacked the checkpoint were in one list.

**Fix.** The silent ones and the live ones are named apart.

**Cost.** None.

**Test.** `the_loss_of_the_leader_or_an_aggregator_at_rest_makes_no_other_node_look_lost`, unchanged.
