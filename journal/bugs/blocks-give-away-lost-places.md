# Blocks undid pairs for places that their carriers no longer had

**How it showed.** Five of 500 random streams on blocks had a result that broke P10: a pair was undone for a lighter one.

**Cause.** We had guessed at a late claim. But a job's first cycle counts the pairs of at most 64 carriers in a column whose capacity has fallen, and the others later.
Meanwhile a block still had those carriers' places, and published a chain that moved a load to one. The later count ended that pair, and the rest of the chain did not pay.

**Fix.** Each home says whether it has an overdrawn carrier that the cycle does not count. While any has, or a count leaves one overdrawn, blocks undo no pair by choice.
They still pair free loads. Such cycles do not count towards a stall, which would give P10 up.

**Cost.** The chains of such a batch are published a cycle or more later.

**Test.** `a_job_of_several_cycles_among_claims_keeps_p10`. The same streams with seeds 0 to 499 now all pass.
