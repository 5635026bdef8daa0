# A forced recovery just after an upgrade could give a batch other pairs than were shown

**How it showed.** By reading, and then in the cluster state alone.

**Cause.** [An upgrade](../old-methods.md) runs the old jobs again from the stable checkpoint, with the present method. The checkpoint that was under way stays on the disks for some seconds, with the old method's pairs.
A recovery that had lost the stable one adopted it. The results since the upgrade stayed readable, but their jobs now came to other pairs.

In the other order, the upgrade after a recovery withdrew the jobs in flight only if the last had kept its number. An earlier one may keep it while the last does not.

**Fix.** Adopting such a checkpoint withdraws every result whose batch keeps its number. So does that upgrade. To refuse the checkpoint would strand a graph whose edges and claims are whole.

**Cost.** Those results answer 410.

**Tests.** `a_recovery_that_adopts_a_checkpoint_of_the_old_release_…` and `a_rebuild_after_a_recovery_withdraws_a_job_…` in `cluster-state`.
