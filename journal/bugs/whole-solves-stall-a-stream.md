# Solving a modest graph whole stalled its stream

> Area: the matching. Status: fixed in part. Summary: Storms on 100,000 edges stopped results for 4 to 10 s on shared cores

**How it showed.** Under the checker's `--storms 100000`, 14 nodes on five or six busy cores had gaps of 4 to 10 s with no fault. Release 0.1.0 had 1.3 s.

**Cause.** A batch that changes a quarter of a graph which fits one cell has it solved exactly, in every copy of every cell. The solver could take 64 million looks at edges,
which on a sparse graph is over a second each time. The next batch was then large enough to ask for the same.

**Fix.** In a stream, a graph without costs gets 24 looks for each edge, and more at rest. A solution that is worse than the auction's pairs is dropped, as before. Such gaps are now 0.8 to 1.0 s there.

**What is left.** A batch that nearly doubles the graph still gets the whole effort, and took 4 s on those cores. With up to 192 looks an edge, the traps of
`a_great_batch_on_a_modest_graph_is_solved_whole` fell as low as 0.81. Graphs with costs keep it too. One or two gaps of just over 2 s came at the end of each run, and I did not find their cause.

**Test.** `a_storm_in_a_stream_gets_a_short_solve_and_a_load_a_whole_one` checks the rule, and not the time.
