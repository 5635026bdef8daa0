# With many small fleets, a job mended one pair in ten rounds

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** With no fault, on grids of five rows or more. Thousands of full fleets of 20 places got one good bid each, when their
bidders' pairs were deleted. The job had not ended after 1,000 exchanges.

**Cause.** Every cell of a column offers a pair of each fleet that an audit has invited, and those pairs go first. A column invites as many
fleets as all its cells together may, so the pairs filled each sample, and no bid was sent. Only the audits of a single edge gained anything.

**Fix.** Such pairs get half of a sample at most. Those that are no heavier than their fleet's mean go first, and the rest is by lot.

**Cost.** None.

**Test.** `an_audit_ends_soon_when_thousands_of_small_fleets_have_one_bid_each` in `measures/matching/tests/rounds.rs`.
