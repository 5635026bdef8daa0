# A listed score was outside `error_bound` in three or four results of ten

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** 4,170 depots joined to 32 hubs, and one remote place. The depot that it hangs on was outside the bound in 32 of
70 results, where the contract allows one in ten.

**Cause.** The term for what no sample saw was 3 × (the share of sources left out) / samples. Going through each method again found five faults.

1. With cubic scaling, one source can give a vertex a share of 2, and not 1.
2. The term must not shrink as the sources come to be all vertices: a single one that is left out may carry a whole score.
3. Sources were taken at even steps from one random start. For some numbers of vertices those fall in with a pattern in the numbering,
   such as the stops of equal tours. Then all err alike, and their variance shows nothing.
4. A contraction allowed for one unseen stratum. But a remote part can be scattered over many, and then needs the same term as sources do.
5. A contraction is kept only if its noise comes out low, and otherwise another method draws anew. The chance of a miss is then up to the
   sum of the two methods' chances, and each had taken all of the one in ten.

**Fix.** A part that should get 3.5 samples gets none 3 times in 100. So the term is 3.5 / samples for pairs, and twice that for sources
and for a contraction. With 2.5 in 100 for a contraction's noise and 1.5 for the others' normal tails, any way through a job misses at most
10 in 100. Sources are drawn independently within ever finer slices of the numbering. The terms for scatter still lean on errors being near normal.

**Cost.** Wider bounds, with the same accuracy: by 0.0012 for a contraction with 4,100 sources, and up to 2.3 times as wide for a search from
few sources, as on a grid. So more results are marked `rough`.

**Test.** `the_bound_of_sources_covers_a_remote_part_of_any_size_however_many_are_drawn` (`plain/moments.rs`) works out the exact chance of
a miss in 4,500 cases, and `the_first_numbers_fall_in_with_no_pattern` (`plain/mod.rs`) checks the draw. `measures/betweenness/tests/misses.rs` counts
misses under 100 seeds, for each method on four shapes, and among contractions that were kept by their luck.
