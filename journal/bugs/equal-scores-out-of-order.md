# Vertices with the same exact score were now and then listed with different scores, and not by id

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** In a grid of 30 by 30, two mirror images had 0.009708811768588177 and 0.0097088117685864.

**Cause.** Equal sums that are added up in different orders differ in their last bits. Those bits were rounded away, but two sums can lie on both sides of
the point where rounding turns.

**Fix.** In the finished ranking, neighbours that are within two steps of that rounding, under 5 parts in 10^13, get the same score and go by id.

**Cost.** Scores that truly differ by so little count as equal. A replay of an older job can differ in those last bits.

**Test.** `scores_of_mirror_images_in_a_grid_go_by_id` (`measures/betweenness/tests/exact.rs`).
