# A reloaded cell of the auction never ended its job

> Area: the matching. Status: fixed.

**How it showed.** `p6_a_reloaded_cell_behaves_as_the_saved_one_would`, once claims were judged in a job's last step.

**Cause.** A checkpoint did not have the count of pairs that fleets have too many, which had always been zero between jobs. Now a grant
can leave one for the next job to end. A reloaded cell then counted −1, and waited for zero.

**Fix.** Loading counts them again. No release had the bug.
