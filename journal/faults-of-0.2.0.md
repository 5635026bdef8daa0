# What became of the faults that the records of 0.2.0 admit

> Area: testing and measuring. Status: current. Summary: what became of each fault that the records of that release admit

A review read that release's bug notes (B) and design notes (D), and numbered each fault or gap that they admit. Some rows have several parts, and so appear twice.

*Impossible* means that the row argues that no fix exists. *Speed* is a missed time, which is left as it is. XF is a test that is expected to fail.
Labels such as K3 in the last column are [promises](outside-checker.md#the-promises-letters), unless they name a row. Users have [the known issues](../docs/known-issues.md).

| row | fault | state | evidence |
|---|---|---|---|
| B1 | first node with its old disk and file | impossible | while it hears nobody: bugs/first-node-with-an-old-file.md, XF test. No longer silent afterwards: bugs/second-log-ends-in-silence.md |
| B2 | old copies of most disks | impossible | while no newer node runs: bugs/old-majority-goes-back.md, three XF tests. Fixed for a witness that returns late: bugs/late-witness-is-ignored.md. Only the log nodes and eight others are witnesses |
| B3 | late plain request | impossible | A held request and a new one are the same bytes at the same time, and the contract demands that the new one be done. late-plain-request.md weighs five ways around. XF `a_plain_drop_that_a_proxy_has_held_back_spares_a_newer_graph` |
| B4 | write applied twice after a recovery | fixed for a graph's last 128 producers, and for running clients; open beyond | bugs/repeat-after-a-recovery.md |
| B5 | states in other languages | impossible | A cancelled row that is listed once has the form of a sound one. XF `test_a_row_that_nothing_tells_from_an_edge_is_refused` |
| B6 | counts or a tall matrix as edges | impossible | The same bytes are a sound list of edges. The same XF test |
| B7 | Debezium loses a live edge | fixed | The guess is gone: bugs/debezium-table-guessed.md; `an_incremental_snapshot_adds_no_second_row_and_takes_none_away` |
| B8 | edited rows under a true label | fixed | `test_a_row_that_somebody_has_edited_is_put_right`. Another's edit shows until the next checksum, at most 20 s |
| B9 | wrong graph until the audit | fixed | bugs/changes-saved-after-a-partition-went.md. That a graph lags, and that a copy mixes weights, is in limits.md |
| B10 | a remade topic's records are applied | fixed | bugs/records-saved-before-their-topic-is-checked.md |
| B11 | deletes expire, settings unreadable | fixed | `test_it_stops_at_a_gap_if_deletes_may_have_expired[unknown-25]` |
| B12 | an aborted pair is compacted away | open | XF `test_an_aborted_pair_is_withdrawn_although_…`. Writing the keys first was tried, and breaks sound consumers: bugs/aborted-result-stays.md |
| B13 | deletes overtake | impossible | In order, a full cluster never reaches the deletes that make room; O4 promises this. limits.md |
| B14 | a dropped graph comes back | impossible | Only the lost log had the drop: the keeper's disk equals one whose graph was never dropped. To guess would delete a live graph. docs/recovery.md says that such drops are undone |
| B15 | write resumed after an hour | fixed while any clock can tell; open beyond | bugs/resumed-too-late.md. It still takes the client's and the gateway's clocks going back together, between two runs. XF `a_write_ages_between_runs_although_all_clocks_are_set_back` |
| B16 | proxy with a gateway's codes | open | Only a new mark on errors could tell them apart, and gateways of 0.2.0 lack it; not built. XF `test_a_proxy_that_uses_a_gateways_codes_ends_no_doubt` |
| B17 | console says "Released" | not real | It says so only after its release was saved and a result from then on lacks the claim. Who ended the claim first changes no booking |
| B18 | two backups both succeed | fixed | bugs/two-backups-in-one-folder.md |
| B19 | `error_bound` leans on near-normal errors | not real | It is no proof, but no excess of misses is known: `misses.rs` and `coverage.rs` count them for every method |
| B19 | `weight` holds 4.29 billion pairs of the greatest weight | open | Remote, and not tried: it takes more pairs than that in one graph. It is a known issue, too large for a test. bugs/matching-bound-wraps.md |
| B19 (first part) | 32-bit hash of requests | not real in practice | It takes a forced recovery from an uncommitted close with a checkpoint of that very batch, and then a chance of 1 in 4 billion. The hash is in `Job`, which cannot change while 0.2.0 may be a peer |
| B20 | the chart's zones change under `helm template` | open | not tried again. A tool that only renders cannot see what is installed: bugs/chart-zones-change.md, docs/installing.md. No XF test |
| B21 | Debezium's five wrong graphs | fixed | debezium.md. A change without a record and a false declaration can have no fix, and are known issues: bugs/debezium-says-too-little.md, XF `test_the_graph_is_the_table_although_…` |
| B22 | client not told of a lost write | fixed | For idle clients, `load --wait` and subscribers: lost-receipt-passes-for-saved.md. A load that has ended, and the bound of 256 leaders, stay in docs/clients.md |
| B23 | `--keep-edges` and `--replay` after a restore | impossible | Without a position, old deletes cannot be told from new ones. The default refuses: `test_old_deletes_end_no_claim_of_a_restored_graph`. That a `--batch` backup may lack positions was not looked at |
| B24 | plain release in its claim's batch | not real | The contract judges claims after all other updates of their batch, and says to release only after the claim's 200 |
| B25 | salvage's limits and others | fixed in part; the rest impossible | The comparison with the last result is back (bugs/salvage-misses-losses.md). Nothing on disks that all went back, or on an emptied lone node, shows it. The early purge and `to-kafka` were not looked at |
| B26 | two estimates of room after a recovery | open | Two tests show it in the log's accounts. No process was seen to pass its cap. It is in docs/known-issues.md. It loses no data and changes no answer. bugs/adopted-checkpoint-passes-the-cap.md |
| B27 | memory that no budget has | open | not charged: bugs/memory-without-a-share.md, expected to fail: `the_views_that_a_move_keeps_for_a_download_take_room` |
| B28 | the log's state takes 5.4 MiB of 5 | open | no new attempt; bugs/ledger-has-no-share.md, expected to fail: `a_cluster_state_at_every_cap_fits_the_logs_share_beside_a_whole_replica` |
| B29 | 429 behind queued manual batches | fixed | `a_write_does_not_wait_long_for_the_manual_batches_that_were_queued_before_it` |
| B30 | 429 without limit beside an adopted checkpoint | not real, by reading | `unweighed` passes over halted and stranded graphs. docs/recovery.md lists the wait for room and its way out |
| B31 | a recovery waits on a failing disk | not real | Each wait is for data that may be sound, which only an operator may give up. K3 promises that; docs/recovery.md "If the recovery waits" |
| B32 | Healing misses 90 s with large `routes` | speed | Seed 1643 missed it again, in a debug build with 16 nodes on three cores. `a_large_betweenness_catches_up_in_time_after_chaos` |
| B33 | a lone cell or a follower slower than the writes | speed | nothing is lost, and both catch up when the writes slow down |
| B34 | slow uplink | speed | A request must upload in about a quarter of the patience, which `--patience` raises. Its rows are truly reported as in doubt. `a_write_gets_through_an_uplink_of_a_tenth_of_a_megabit` |
| B35 | stuck on a full cluster | open | Expiries now make room too. Deletes beyond two million updates, or in transactions with inserts, still wait for room: XF `test_a_delete_makes_room_although_…`. Nothing is lost or wrong |
| B36 | `load --owner` gets 413 | fixed | `load` halves its requests, and a full graph now takes 256: `a_full_graph_on_the_smallest_nodes_takes_an_import_of_256_claims` |
| B37, D18 | a halted graph stops all writes | fixed | bugs/halted-graph-fills-the-log.md. A slow graph can still fill a small log in its first 30 s, which is speed |
| B38 | a majority restarts while a log node is dead | impossible | the dead node may have the only sound copy of an entry: `five_nodes_that_recover_without_one_member_can_lose_a_committed_entry` |
| B39 | a lone node with the file of an `add` that never reached it | impossible | its disk and file are those of `a_first_node_that_is_cut_off_on_its_old_disk_starts_no_second_log`, where it must wait |
| B40 | a random tenth of 600 machines is away | impossible | with a fixed number of copies, all can be among them. Nothing is lost |
| B41 | Ctrl-C in the pool's lock | fixed | interrupt-leaves-the-pool-locked.md |
| B42 | proxy's own 404 jams Python | fixed | `test_a_write_to_a_missing_graph_ends_although_a_proxy_has_a_page_of_its_own_for_that` |
| B43 | the only synchronous standby | open | XF `test_a_migration_does_not_wait_…`. No wrong answer; not tried again |
| B44 | constant upkeep | open | XF `test_it_copies_a_table_that_is_altered_all_the_time[partition]`. No wrong answer; not tried again |
| B45 | EUC_JP | fixed | `test_characters_of_several_bytes_are_still_converted_after_bad_text` |
| B46 | a former parent | open | XF `test_a_former_parent_may_join_in_the_transaction_…`. No wrong answer; not tried again |
| B47 | stops on sound tables | fixed | `edges_and_claims_are_the_tables_whatever_is_repeated` allows no stop; inward/table/cases.rs |
| B48 | the wrong to-kafka ends | open | Only after a failed write, lost records or a late request now: XF `test_a_connector_that_connects_anew_…[True]`; bugs/slow-commit-takes-the-topic-back.md |
| B49 | tenants share producers' names | open | The victim gets 409, and nothing is lost. Names by token would apply repeats twice (tenants-share-producers.md). XF `test_a_token_for_other_graphs_cannot_use_up_a_producers_number` |
| B50 | floods of the nodes' ports, mutual trust, no encryption at rest | open | limits of the design that need new features: docs/security.md. Not tried |
| B51 | Postgres's server is not checked by default | not real | It is psql's default and what O10 promises. Falling back after a failed handshake was a bug: bugs/postgres-in-plain-text.md |
| B52 | Ids that are chosen with the seed crowd a cell | open | With numbers it takes the secret seed, and ends in 507 (betweenness-disk.md, "Chosen ids"). With names it is D31. |
| B52 | any writer ends any claim; a known seed | not real | By the contract any delete of its edge ends a claim, and an owner is no credential. The seed is secret unless the operator gives one |
| B53 | a gateway on a new host | impossible | bugs/new-gateway-without-a-certificate.md was read again, and stands. XF test |
| B54 | under 1,000 claims a batch | open | fixed for full graphs; wide grids and text ids remain: bugs/lean-graphs-judge-few-claims.md |
| B55 | gaps of just over 2 s at the end of storms | speed | Not run again: bugs/whole-solves-stall-a-stream.md |
| B56, D40, D41, D51 | the brief's 2 s is missed at full size or on full cores | speed | BENCHMARKS.md has the figures. Storms on a sparse graph were run again: bugs/storms-on-a-sparse-graph.md |
| B57 | Betweenness searches from all samples again | speed | docs/limits.md |
| B58 | results after a storm are poorer than those of 0.1.0 | speed | They keep P4, and one-method.md has the trade. Under manual batches a late pair was a bug: bugs/manual-batch-leaves-a-load-waiting.md |
| B59 | Low recall on large grids and small worlds | speed | It needs more samples, and the bound is true. bugs/small-graphs-lost-their-samples.md |
| B60 | equal clusters differ after a move or a halt | not tried | A halt takes an unknown bug, and the others must not wait for it (H14), so it skips batches. When a graph moves depends on timing (docs/limits.md) |
| B61 | caps, and early 503s | not real | By reading: each is a refusal before anything is acknowledged, or a 503 or visible cut that the client repeats. H1 and J7 are rows 38 and 40 |
| B62 | release fails or waits | speed | The waits are the cost of voiding tickets. After a minute without its result, `release` says that the outcome is unknown, which is true |
| B63 | rare results of many busy graphs; 429 for a minute after a fault | speed | both are bounded delays by design: bugs/busy-graphs-use-up-results.md, false-507-that-passes-by-itself.md |
| B64 | `.` and `..`, and other caveats | fixed | dots-vanish-from-a-path.md; for quotas, clients-pass-their-rights.md. The contract allows 507 for durations and 410 after an upgrade. A manual batch's time and `to-kafka`'s repeats were not examined |
| B65, D39 | one large change takes many rounds | open | Three tests in the matching's rounds.rs are expected to fail. Whole restarts are gone |
| B66, D13 | an exact solve holds results up; costs rest above the least | open | Both are known issues. The first is a missed time on shared cores. The second has XF `a_city_of_which_no_selection_fits_one_cell_…`. That `prices_come_down_…` passes is no luck: eight seeds in two sizes of cell had a mean cost within 1.01 of the least, with up to three pairs too few |
| B67 | The bound on a lattice says nothing | speed | It is true and marked `rough`. `the_bound_on_a_grid_of_equal_weights_is_below_the_best_score` is expected to fail |
| B68 | a full backup does not fit its equal | open | fixed for `--graph`; without layouts `the_graphs_of_a_full_cluster_fit_an_equal_one_if_they_cannot_be_put_where_they_were` still fails, with the search for shifts too |
| B69, D19 | no backup of a halted graph, or over a slow link | fixed; open in a move and under piled-up manual batches | bugs/halted-graph-has-no-backup.md, bugs/backup-is-outrun-by-a-full-log.md |
| B70 | false 507 with several graphs, and after deletes | fixed | `what_fits_five_nodes_depends_on_neither_restarts_nor_deletes`; for what is left see D37 |
| D1 | as B1 | impossible | see B1 |
| D2 | as B2 | impossible | see B2 |
| D3 | Debezium's five cases | fixed | As B21 |
| D4 | dropped records without keys | fixed | bugs/unkeyed-records-dropped-unnoticed.md, which names one race that is left |
| D5 | cancelled rows as edges | impossible | As B5 and B6 |
| D6 | damaged Parquet without checksums | impossible | A changed value makes another sound file. docs/loading.md now says so, and how to write checksums |
| D7 | clients not always told | fixed | As B22. A new client has seen nothing to compare. A read that no leader judged gives no new bookmark, so the next request is judged. A leader put back from a snapshot of its memory was not tried |
| D8 | two manual restores share numbers | impossible | K5 promises that they agree, and results depend on batch numbers |
| D9 | late plain write or drop | impossible | As B3. With `graph_id` it is fixed, unless a plain undrop named that id: a program that drops and undrops by one id sends the same bytes on purpose |
| D10 | results depend on when a graph moves | open | As B60 |
| D11 | Lattices and rings are rough | speed | As B67 |
| D12 | A bad ranking that the bound may not show | not real | The false bounds that were found are fixed (edges-outside-the-error-bound, rounded-squares-erase-the-variance). The note that bridges rank too low was out of date: `a_bridge_between_two_small_worlds_ranks_first_and_is_not_underrated` |
| D14 | followers have no memory of their own | open | as B27, expected to fail: `the_followers_of_a_gateway_that_is_a_worker_fit_the_gateways_share` |
| D15 | nothing is set aside for TLS | open | as B27, expected to fail: `a_worker_with_keys_has_more_memory_for_its_connections` |
| D16 | the log's state | open | as B28 |
| D17 | the check of the cap can miss a peak | open | not worked on; a tester who sampled every 30 ms saw 60.7 of 64 MiB |
| D20 | No betweenness while nodes fail more often than a search takes | open | failing-workers-outrun-a-job.md. `betweenness_has_a_result_although_no_worker_lives_for_a_whole_job` is expected to fail |
| D21 | a cell's computing hangs while its node sends heartbeats | open | not tried. No fault is known that causes it, and no test shows it |
| D22 | as B38 | impossible | see B38 |
| D23 | as B40 | impossible | see B40 |
| D24 | Python hangs or jams | fixed | As B41 and B42 |
| D25 | connectors hang or stop | open | B45 and B47 are fixed; B43, B44, B46 and B48 are open |
| D26 | queued closes | fixed | as B29 |
| D27 | spare room is judged by another packing | fixed | bugs/rescue-takes-the-spare-room.md. A worker that is gone still counts as empty until it is drained |
| D28 | starved nodes crowd onto the leader | speed | seen with 1,000 nodes on busy cores. Not run again |
| D29 | TLS clients pass the cap | speed | The cap is on connections, not memory: the benchmark's one process had no CPU for its handshakes (security.md). Beyond that cap, idle clients now give way first |
| D30 | the nodes' key gives full trust | open | see B50 |
| D31 | Chosen names fill one row | open | It ends in 507, with nothing lost. bugs/chosen-names-fill-one-row.md; `chosen_names_are_spread_over_the_grid` is expected to fail |
| D32 | as B50 | open | see B50 |
| D33 | as B53 | impossible | see B53 |
| D34 | a revived graph loses its quota | not real | Only the lost log had the quota, which K3 lets a recovery lose. It is in docs/recovery.md |
| D35 | small graphs move to and fro | fixed | a refused graph moves only for a strict gain: `a_full_cluster_stays_full_and_at_rest_through_restarts_and_takes_deleted_edges_again` |
| D36 | a 507 passed by itself on 16 nodes | open | the likely cause is mended as B70, but that story was not run again, and the search only samples large clusters |
| D37 | 507 although other grids would fit | open | neighbours now shrink further and work is shifted; a gain that needs both at once is not found: bugs/room-depends-on-the-placement.md, expected to fail: `without_spare_room_no_graph_is_full_while_the_empty_first_ones_have_cells_to_give_up` |
| D38 | claims a batch, imports | open | as B54 |
| D42 | A move stops results for over 2 s | speed | docs/growing.md; growth.md |
| D43 | Betweenness recomputes, and can take minutes | speed | As B57 |
| D44 | 3 million depots on 600 nodes give old results | speed | real-size.md. Not run again |
| D45 | Healing takes over 90 s on busy cores | speed | As B32 |
| D46 | the status lacks the leader's figures in a flood on slow links | speed | the call waits behind the flood. Not run again |
| D47 | old results answer 410 after the upgrade from 0.1.0 | impossible | No later program can compute that release's pairs, and others would be a second result for one batch. Only a client may end a manual batch (I6) |
| D48 | the contract is weaker than promises.md | open | G4 and I6 now read alike in both. B8, B10 and D7 are still weaker in the contract: each is a visible error or a 503, never a wrong answer. promises.md lists them |
| D49 | a rare failure of the test of summaries | not real | Not reproduced: build.md has 650 runs, and 15 more passed |
| D50 | gaps around a planned stop | fixed in part | cell-left-to-a-lagging-copy.md mends a gap of 2.7 to 3.2 s after a restart. The failed CI runs left no record, so that this was their cause is likely and not proven. With all nodes starved of CPU, gaps still pass the limits: stalls.md |
| D52 | a lookup of 20 s | speed | Ten tries of 2 s at a third of the gateways come once in 59,000 lookups, which fits the slowest of a crowd. Not run again |
| D53 | 400 results after the last update | not real | A hot auction may take 500 jobs beyond the usual. In `Lockstep`, 2,400 rests of random graphs with costs all came, the latest after 669 jobs |
| D54 | growth in the soak | open | Not run again. A second soak was level, with under 0.07 MiB more in use in its last half hour. No leak is shown, and the cause in the first is still a guess |
| D55 | `tiered` with 3 million depots at 150 ms had not ended in 260 s | speed | earlier-figures.md. Not run again |
| D56 | three slow outliers | speed | Each is one slow but right answer. Not run again |
| D57 | tests that run only without spare room | fixed | all of review 1.4 also run with it and reach their case; `slots_run_out` holds with spare room on nodes of 400 MiB |
| D58 | the story that was replaced after it failed | open | It passed with 456,689 edges only as its floor was lowered to 400,000. Mended after 0.3.0: bugs/small-graphs-crowd-a-large-one.md |
| D59 | runs passed at a second try | fixed | Each run states its cores first, and every failure counts: `every_run_is_told_and_has_its_cores_or_else_the_whole_machine` |
| D60 | one seed for property tests; `throng`'s 429 | open | A gap in testing. CI keeps one seed so that it fails for everyone alike. `throng` judges a 429 only at its end, as "behind" may come at any time |
| D61 | limits that were fitted to the auction | fixed in part | Lone edges have their old limits again, and a move must keep all pairs. Manual batches still take more exchanges than in 0.1.0, and bulk loads have no limit |
| D62 | salvage does not check itself | fixed | bugs/salvage-misses-losses.md |
| D63 | The judge fails a score only at three times its bound | not real | One miss in ten is allowed, so one run cannot judge a small miss. `misses.rs` and `coverage.rs` judge the rate at the bound itself. P5 allows stale results in a cut |
| D64 | a standby's safety was only an argument | fixed | the model lends and returns a vote among three voters (an ignored test, run once) |
| D65 | changes among five voters | open | `one_of_five_voters_can_leave` models one. A whole loan among five, and damage, are not modelled. No fault is known |
| D66 | no story of a log older than the checkpoints | fixed | `forced-behind`. There is still none during a cut |
| D67 | the simulation never loses two disks of five | open | a gap in the tests, not tried. No fault is known |
| D68 | separate machines, and 50M edges | open | A gap in testing, which needs other machines. promises.md now states it rightly |
| D69 | rolling upgrades met only a made-up release | not real | the checker's `upgrade` from the real 0.2.0 on three nodes passed 3 of 3, with gaps of 0.5 to 0.9 s |
| D70 | short fuzzing | open | A gap in testing. No longer or guided run was made |
| D71 | The simulation's sweeps rarely have increments or carried updates | not real | It is a gap in the sweeps, with no bug known. The simulation's `disks/increments.rs` and `troubled/long_jobs.rs` force both |
| D72 | `--stalls` failed 4 of 1,200 seeds before its mends | not tried | CI sweeps 50 |
| D73 | Betweenness was measured only with a free page cache | speed | betweenness-disk.md. Not measured again |
| D74 | tests use Tansu | not real | A gap in testing: aborted records are tested against the model. Apache Kafka, Amazon's S3 and backups of 50M edges were not run |
| D75 | promises without a rule | open | A gap in the campaign, listed in promises.md. No rule was added |
| D76 | a layout chosen after an early count; the cost of lean layouts | open | no test added, nothing measured |
| D77 | no long soak with faults; an old campaign | open | The last check owes a campaign on the final commit |

## Documents that disagreed

In each case the stronger wording stays the promise. "Listed" means that docs/promises.md names the weaker one under "Where a page promises less".

| promises | the disagreement | now |
|---|---|---|
| U3 | the changelog has breaks | listed |
| D10, D11 | claims a batch | a known issue, and marked as missed |
| G3, G4, J3 | 507 although all would fit | partly fixed; a known issue; listed |
| G1, G6 | exceptions to the cap and to spare room | known issues, to which the README points |
| A2, B2 | old copies lose writes | first among the README's known issues; listed |
| K2 | a full backup may not fit | partly fixed; a known issue; listed |
| O1, O2 | silent wrong graphs with Debezium | redesigned; what is left is listed |
| C8 | the size that is solved exactly, and `switch_cost` | limits.md has the figure and the setting; listed |
| D2 | `expire_claim` | it sets a duration, as D2 now says |
| H5 | `/healthz` needs a majority | both pages say so |
| I6 | `undrop` and `batches/skip` close a batch | listed |
| H14 | a failing graph stopped others | fixed |
| J4 | how far one move goes | growing.md has the bound |
| M2, L4 | caps with keys, and the size of heads | listed; M2 has both sizes |
| L5 | names without a dot | both pages have them |
| N4, O5, T6, B14 | lower figures | T6 has its share; the others are listed |
| none | the last check on separate machines | promises.md names both commits |
