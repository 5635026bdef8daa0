# Twelve thousand bids took 47 rounds on three small cells

> Area: the sampled matching, which is gone. Status: fixed in part.

**How it showed.** With no fault. 12,000 loads with light pairs bid for carriers with heavier ones, in three cells of 2 MiB. The job took 46 exchanges.

**Cause.** A pass after an audit used one column of solvers, which on three nodes is one cell. It traded 774 pairs, and the bound needed 5,700.

**Fix.** In a grid of one row, an audit with that many gains invites as many again for a second solver. A bidder goes with the carrier that
it was invited for, and so does the pair that it outbids. The job now takes 26 exchanges, and one of 24,000 bids takes 48, where it took 83.

Still open: the rounds grow with the bids. These were tried.

- Twice the invitations for one solver: the pairs crowded the bids out of the sample, and the job took 391 exchanges. Three times as many
  for two solvers took 61.
- A second column in grids of several rows: with carriers chosen to share a column and a solver, a cell of 2 by 2 came within an eighth of its
  working memory of its room. By arithmetic it can pass it.

All bids for one fleet go to one solver, so they gain nothing. And bids may wait while other pairs are so heavy that they do not matter to the
bound. The job that deletes those pairs must then take them all: behind 100 pairs of the greatest weight, 100,000 bids for one fleet took 65
exchanges on three cells of 31 MiB. Ids that were chosen, with the cluster's seed, to share one cell of 17 by 17 have only that cell's quotas:
10,000 deleted pairs took 39.

**Cost.** Such jobs come to other pairs, so the folder's format changes.

**Test.** `twelve_thousand_such_bids_take_under_thirty_rounds_in_small_cells` in `measures/matching/tests/rounds.rs`, and
`audits_that_fill_two_columns_of_solvers_stay_within_their_room` in `room.rs`. `deleting_one_pair_that_has_outweighed_a_flood_of_bids_takes_under_thirty_rounds`
was expected to fail then, and passes now. `every_result_is_right_when_a_flood_of_bids_takes_two_solvers_and_several_audits` in `planted.rs` compares such jobs with the exact solver.
