# The brief at its real size, with the auction

## The questions

1. Are the late results of [the first run](scale.md#two-billion-edges) due to checkpoints, and are they gone with [increments](increments.md)?
   One machine cannot tell: there a copy crosses no link, and has other cores to run on. This needs 3×3 cells of the real size, each replica on a
   machine of its own with one core and 256 MiB.
