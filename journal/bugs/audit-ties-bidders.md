# A job took thousands of rounds when loads bid for each other's fleets

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** With no fault, on grids of several rows. Every load had a pair, and then better edges to other fleets. 100,000 loads took
160 exchanges on 7 by 9, and 30,000 took 2,500 in cells of little room.

**Cause.** A load went to its own carrier's solver if that carrier was invited, in case it had to give way. In these audits every carrier was,
and each kept its solver from pass to pass. So a bid for another solver's carrier never got through.

**Fix.** In an audit, only the pairs that are offered to give way are tied to their carriers' solvers. A load that is both outbid and a bidder
tosses a coin. The two cases now take 15 exchanges and 93.

**Cost.** None.

**Test.** `an_audit_ends_soon_when_the_loads_of_all_fleets_bid_for_each_others_places` in `measures/matching/tests/rounds.rs`. `audits_stay_within_their_room` in
`room.rs` holds such audits against the cells' room.
