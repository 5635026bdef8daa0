# After a move, a repeated claim was refused for another reason than at first

> Area: the matching. Status: fixed.

**How it showed.** In the simulation with the auction, dispatchers and growth, a claim got `no_edge`, and its repeat got `not_held` for the same batch.

**Cause.** Every cell comes to the auction's verdicts. A cell took itself for a load's home if it was in the home's column, whatever its row, and so kept the refusal in its view too.
Nobody reads it there. But a move hands each view's past to the new homes, which then had two pasts for one key.

**Fix.** Only the home itself keeps a refusal.

**Test.** The matching's tests check after every job that no refusal is in two views.
