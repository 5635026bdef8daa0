# A graph with costs came to rest with its savings unpublished

> Area: the matching. Status: fixed. Summary: A city rested up to 14% above its least cost

**How it showed.** A city of 20,000 edges on cells of 1 MiB rested over 4% above the least cost in 14 seeds of 60, and 14% at worst.

**Cause.** A pair outweighs all costs, so after the last update readers see a change only if it has as many pairs. Coarse steps had once found all pairs at a high cost.
Finer ones then saved a tenth, but a load or two were always on their way. After 24 jobs with no visible progress the auction gave up, and went back to the published pairs.

**A wrong guess.** I took it that a pair was worth too little in the shrunken scale. Four times as much changed nothing: 16 seeds failed.

**Fix.** Such jobs do not count as idle while the auction has fewer pairs than readers see, up to 500. No seed of the 60 is then over 2.4%. A rest takes 151 jobs for 122.

**Test.** `prices_come_down_when_cars_cease_to_be_scarce`, which had passed by luck.
