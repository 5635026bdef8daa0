# Tests that had been eased

> Area: structure. Status: current. Summary: which eased tests got their cases back, and which did not

**The problem.** A reading of the tests' history up to 0.4.0 found cases that had been dropped, or moved off the default configuration. Each was run again. None hid a new bug.

| what had been eased | now |
|---|---|
| A second log was damaged only near its end | Also at the fork, and 5 and 20 entries after it |
| Two tests of old copies ran only without standbys | Both stories also run with the default. There the standby brings every write back, which they demand |
| The tests of splitting among cores had one replica | They have the default too |
| The last result of one 0.3.0 folder was compared with nothing | It is compared with the summary in that release's log |
| A waiting reader was not shown to make a matching join the close | It is again |
| No story demanded that P10 or `exact` had judged any result, and none ran `--freight` | One in CI does all three |
| `large-nodes` on three nodes had left the campaign | It is back |

The fleet's exactness, the exemption of long jobs of blocks, the tests of narrowing and the planted bug for P10 had been mended before.

## What stays

- The auction without a switch cost is [exempt from P10](bugs/auction-undoes-pairs-at-a-loss.md), and two tests of voters [keep their pause](even-voters.md). Both have an expected failure.
- The old feed in the test of upgraded connectors needs a new flag, which the changelog lists.
- [A stale placement's format](bugs/stale-placement-loses-fields.md) still has no story of its own. One that restarted a lone log node and read its status passed without the fix too, and was not kept.

## A test whose cluster was too small

`graphs_that_are_too_large_to_be_solved_whole_keep_to_their_switch_cost` failed 4 of 29 runs. It spreads every graph from 10 KB on, and a filtered cell takes about 5 MB however little it holds.
So the graphs took 102 MiB, all that five nodes of 64 MiB give while they keep spare room, and a write to `compat` got 507 for good. The story assumes a cluster that is not full. P10 held in those runs.
It now runs without spare room, on the same small nodes with the same seed and load, and passed 24 of 24 runs without a 507. No graph gathers to make way there, which is [an open bug](bugs/neighbour-does-not-make-way.md) with its own test.
