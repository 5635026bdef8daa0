# A minute of results takes more temporary files than are promised (open)

**Found by.** A tester of betweenness.

**How it showed.** A street map of 18,548 edges had 37 results in 50 s. A worker then had 48 MiB of temporary files, where 2.8 MB are promised.

**Cause.** Every result stays readable for a minute, in the views, which are temporary files. A few new weights change nearly every score, so each result is stored whole.

**Fix.** None. No packing can keep both promises. Each of those results has 24,400 scores of 42 significant bits, which is 128 kB without any id, and 4.7 MB for all 37.
A smaller graph has more results in a minute, and less room. It would take fewer results, which breaks the promise to readers that wait, or computing an old result again for each reader.

**Cost.** None.

**Test.** `the_results_of_the_last_minute_fit_in_the_promised_temporary_files` (`tests/contract/routes.rs`) is expected to fail.
