# A split over cores took a graph to three times its quota

> Area: moves, growth and room. Status: fixed.

**How it showed.** A tester of moves sent new weights to a graph of 78 MB with a quota of 116 MB. It was split into 16 cells, took 359 MB, and refused every insert from then on.

**Cause.** A move that may hold up writers was also taken for one that may pass a quota. And only a full node, never a quota, asked for a split to be taken back.

**Fix.** A split must fit half of the quota, as it must fit half of the room. An insert that the quota refuses has a split graph merged, if that saves a tenth, and gets 429 meanwhile.

**Cost.** A busy graph near its quota stays on one core of each worker.

**Test.** `a_split_is_taken_back_for_an_insert_that_the_quota_keeps_out_and_is_not_made_again`.
