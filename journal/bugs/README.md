# Bugs

One file for each bug: how it showed, its cause, its fix, what that cost, and its test. All of these are fixed, unless
the row or the file says otherwise. What is still open is in [the known issues](../../docs/known-issues.md), and among [the stalls that remain](stalls-that-remain.md).

| several areas | |
|---|---|
| [stalls-that-remain](stalls-that-remain.md) | The stalls and refusals that are open. **Open** |

| the matching | |
|---|---|
| [auction-excess-not-reloaded](auction-excess-not-reloaded.md) | A reloaded cell of the auction never ended its job |
| [auction-leaves-a-heavy-load-out](auction-leaves-a-heavy-load-out.md) | A load could bid in vain for ever, or never bid again |
| [auction-price-wraps](auction-price-wraps.md) | The auction's bound was below the optimum |
| [blocks-changed-pairs-in-a-move](blocks-changed-pairs-in-a-move.md) | Blocks made new pairs during a move |
| [blocks-give-away-lost-places](blocks-give-away-lost-places.md) | Blocks undid pairs for places that their carriers no longer had |
| [blocks-lost-at-the-founding](blocks-lost-at-the-founding.md) | A cluster with `--blocks` ran the auction for `compat` |
| [blocks-lowered-capacities-unpaced](blocks-lowered-capacities-unpaced.md) | Lowered capacities took blocks too much memory, or too many exchanges |
| [blocks-miscounted-claims-in-a-move](blocks-miscounted-claims-in-a-move.md) | After a move, blocks kept pairs on carriers without capacity |
| [chosen-names-fill-one-row](chosen-names-fill-one-row.md) | Chosen names fill one row. **Open** |
| [colliding-names-pass-the-cap](colliding-names-pass-the-cap.md) | Colliding names take a node past its cap |
| [costs-rest-with-savings-unpublished](costs-rest-with-savings-unpublished.md) | A city rested up to 14% above its least cost |
| [exact-graph-fills-its-quota](exact-graph-fills-its-quota.md) | An exact graph filled its quota with a tenth of the edges |
| [exact-graphs-fill-the-cluster](exact-graphs-fill-the-cluster.md) | Exact graphs filled a cluster with half as many edges |
| [few-deletes-restart-the-graph](few-deletes-restart-the-graph.md) | Six deleted pairs started the whole graph anew |
| [import-unreported-after-stale-board](import-unreported-after-stale-board.md) | A graph that moved while the log had no leader never published again |
| [invalid-matching-published](invalid-matching-published.md) | Nothing stopped an invalid matching from being published. **Fixed but for the last step** |
| [job-never-ends](job-never-ends.md) | A job beside a huge fleet never ended |
| [manual-batch-leaves-a-load-waiting](manual-batch-leaves-a-load-waiting.md) | A manual batch left a free load beside a free carrier |
| [manual-job-waits-for-cancelled-bidders](manual-job-waits-for-cancelled-bidders.md) | A manual batch that cancelled bidders was never published |
| [matching-bound-wraps](matching-bound-wraps.md) | Beyond billions of edges of the greatest weight, `upper_bound` could have been below the optimum |
| [method-follows-requests](method-follows-requests.md) | Under manual batches, the size of requests decided when a graph left the exact method |
| [names-lose-their-age-when-batches-jump](names-lose-their-age-when-batches-jump.md) | Names lose their age when batch numbers jump |
| [nested-market-rests-poor](nested-market-rests-poor.md) | A nested market came to rest at 0.68 of the best |
| [new-load-waits-after-a-move](new-load-waits-after-a-move.md) | After a move, a load with a free truck of its own waited 14 results |
| [open-batch-makes-a-hub-unreadable](open-batch-makes-a-hub-unreadable.md) | With text ids, many changes make a vertex's edges unreadable |
| [overfull-fleet-forces-a-worse-result](overfull-fleet-forces-a-worse-result.md) | A batch without updates lost weight |
| [prices-copied-in-a-stream](prices-copied-in-a-stream.md) | A slow stream copied all prices in most jobs |
| [refusal-kept-beside-its-home](refusal-kept-beside-its-home.md) | After a move, a repeated claim was refused for another reason than at first |
| [renewal-shifts-the-ids-of-claims](renewal-shifts-the-ids-of-claims.md) | A renewal lent its ids to the claim after it |
| [small-graph-not-exact](small-graph-not-exact.md) | Small graphs were not solved exactly |
| [stale-placement-loses-fields](stale-placement-loses-fields.md) | After a restart of all nodes, workers built cells from a placement without its newer fields |
| [storms-on-a-sparse-graph](storms-on-a-sparse-graph.md) | Storms on a sparse graph once held results up for 4.7 s. **Cause not found** |
| [switch-cost-is-undercut](switch-cost-is-undercut.md) | The auction undid pairs for far less than its switch cost |
| [tls-passes-its-share](tls-passes-its-share.md) | Stalled TLS clients took 34 KB too much |
| [whole-solves-stall-a-stream](whole-solves-stall-a-stream.md) | Storms on 100,000 edges stopped results for 4 to 10 s on shared cores. **Fixed in part** |
| [a-capacity-ends-a-load](a-capacity-ends-a-load.md) | A new capacity was counted as a new weight |
| [a-price-passes-for-a-loss](a-price-passes-for-a-loss.md) | A price was shown as what the matching would lose without the vertex |
| [a-step-cannot-be-stopped](a-step-cannot-be-stopped.md) | No step of a matching asked whether it was still wanted |
| [blocks-starve-their-carriers](blocks-starve-their-carriers.md) | Free loads took all room in the blocks, so no carrier got its price |
| [closed-carriers-cut-a-search](closed-carriers-cut-a-search.md) | The auction's whole solve stopped when 4,096 carriers waited |
| [shrunken-graph-rests-on-its-room](shrunken-graph-rests-on-its-room.md) | The job that removed much could be the last one |
| [small-auction-hides-its-switch-cost](small-auction-hides-its-switch-cost.md) | The auction kept to the switch cost of a graph that it solved whole, and did not say so |
| [switch-cost-is-lowered-without-need](switch-cost-is-lowered-without-need.md) | The exact method went by a bound that had the switch cost in it |
| [tied-fleets-take-quadratic-time](tied-fleets-take-quadratic-time.md) | The exact solver visited every load of a fleet for each load that it moved |
| [free-pairs-wait-at-rest](free-pairs-wait-at-rest.md) | With costs, loads stay beside free carriers for hundreds of results. **Open** |
| [filter-never-ends-a-manual-job](filter-never-ends-a-manual-job.md) | Three faults of the unreleased filter, which the auction's own tests found |
| [auction-undoes-pairs-at-a-loss](auction-undoes-pairs-at-a-loss.md) | The auction publishes chains of evictions half done, unless its graph has a `switch_cost`. **Open** |
| [idle-capacities-slow-every-job](idle-capacities-slow-every-job.md) | Millions of capacities made every job of a small graph take seconds |
| [move-cuts-prices-off](move-cuts-prices-off.md) | A download of prices was cut off when its cell moved |
| [shrinking-fleet-takes-hundreds-of-rounds](shrinking-fleet-takes-hundreds-of-rounds.md) | Lowering a great fleet's capacity takes the auction hundreds of rounds. **Fixed in part** |
| [claims-beside-outbidding](claims-beside-outbidding.md) | With a `switch_cost`, claims beside a mass outbidding took hundreds of rounds, and broke P10 |
| [high-switch-cost-stops-results](high-switch-cost-stops-results.md) | With a `switch_cost` that no change pays, jobs at P4's edge took hundreds of rounds, and still take 11 to 60. **Partly fixed** |
| [wide-grid-gathers-twice](wide-grid-gathers-twice.md) | On 21×21 cells, a small graph whose new edges share one load takes up to 8 exchanges for 4. **Open** |
| [small-graph-rests-inexact](small-graph-rests-inexact.md) | After a move, a graph of under 8,192 edges with capacities has `exact: false` until its next update. **Open** |

| connectors and the chart | |
|---|---|
| [aborted-result-stays](aborted-result-stays.md) | After a kill of to-kafka, consumers without read_committed had a carrier twice for good |
| [advanced-slot-unnoticed](advanced-slot-unnoticed.md) | On Postgres from before August 2025, from-postgres ran on past a slot that somebody had advanced |
| [alteration-streamed-before-it-shows](alteration-streamed-before-it-shows.md) | From-postgres saved edges that the table never had, if one transaction altered it and wrote to it |
| [altered-table-starves-the-feed](altered-table-starves-the-feed.md) | From-postgres applied nothing for as long as its table was altered more often than it could be audited. **Fixed in part** |
| [audit-waits-for-strangers](audit-waits-for-strangers.md) | From-postgres stood still, and said nothing, while a transaction on another table was open |
| [bad-text-holds-up-the-stream](bad-text-holds-up-the-stream.md) | From-postgres stood still for ever at a byte that is no UTF-8, in a column that it does not use |
| [busy-topic-never-starts](busy-topic-never-starts.md) | from-kafka stood still, and its metrics hid that |
| [change-older-than-publication](change-older-than-publication.md) | From-postgres never began if it made its publication during a transaction, and the slot was there already |
| [changes-published-as-a-parents](changes-published-as-a-parents.md) | From-postgres lost the changes of a partition while its parent was in the publication |
| [changes-saved-after-a-partition-went](changes-saved-after-a-partition-went.md) | from-postgres saved changes that came after the loss of a partition |
| [changes-that-keep-the-checksum](changes-that-keep-the-checksum.md) | From-postgres had wrong edges or weights after changes that leave the checksum as it was |
| [chart-loses-rejects](chart-loses-rejects.md) | Under the chart, a connector's file of rejects went with its pod |
| [chart-zones-change](chart-zones-change.md) | A change of the chart's zones gave every pod a new volume |
| [copy-undoes-an-unseen-commit](copy-undoes-an-unseen-commit.md) | From-postgres brought a deleted edge back when it copied a table again |
| [damaged-record-applied](damaged-record-applied.md) | from-kafka applied a damaged record |
| [debezium-change-behind-the-snapshot](debezium-change-behind-the-snapshot.md) | From-kafka dropped a change whose transaction was open at Debezium's snapshot |
| [debezium-checksum-of-0.2.0](debezium-checksum-of-0.2.0.md) | --row-key refused a feed of 0.2.0 whose topic had discarded only dead rows |
| [debezium-compressed-transaction](debezium-compressed-transaction.md) | A transaction that MySQL had compressed lost changes |
| [debezium-delete-compacted](debezium-delete-compacted.md) | From-kafka missed a delete of Debezium's that compaction had replaced by its tombstone |
| [debezium-ends-only-in-the-key](debezium-ends-only-in-the-key.md) | From-kafka set a delete of Debezium's aside, and kept its edge, though the key had both ends |
| [debezium-key-believed-for-all-time](debezium-key-believed-for-all-time.md) | From-kafka took one delete for proof that the ends were the table's key before and after it. **Fixed in part** |
| [debezium-many-partitions](debezium-many-partitions.md) | With over 64 partitions, a repeated delete could end a claim |
| [debezium-placeholder-becomes-a-vertex](debezium-placeholder-becomes-a-vertex.md) | Debezium's placeholder for an unchanged value became a vertex |
| [debezium-repeat-outlasts-the-memory](debezium-repeat-outlasts-the-memory.md) | A repeated delete ended a claim if its row was forgotten, or its next insert had waited |
| [debezium-repeats-unnoticed](debezium-repeats-unnoticed.md) | Three kinds of repeated delete still ended a claim |
| [debezium-rows-mistaken](debezium-rows-mistaken.md) | From-kafka dropped every row with a `numeric` weight, and mistook some rows for others |
| [debezium-says-too-little](debezium-says-too-little.md) | Debezium's records can be the same for two different tables. **Open** |
| [debezium-slot-made-beforehand](debezium-slot-made-beforehand.md) | A slot that was made beforehand stopped a sound feed of Debezium's |
| [debezium-table-guessed](debezium-table-guessed.md) | from-kafka guessed what Debezium's table is like |
| [debezium-twins-in-one-transaction](debezium-twins-in-one-transaction.md) | from-kafka missed a second row that Debezium's records did show, and saw one that was none |
| [debezium-unwrapped-rows-lose-deletes](debezium-unwrapped-rows-lose-deletes.md) | Unwrapped rows, set up as the manual said, lost deletes and truncations |
| [debezium-update-compacted](debezium-update-compacted.md) | From-kafka kept an old edge when compaction had discarded Debezium's change to it |
| [debezium-update-keeps-old-edge](debezium-update-keeps-old-edge.md) | An update of Debezium's without its old row left the old edge in the graph |
| [destination-is-no-published-result](destination-is-no-published-result.md) | A table or a topic held what was never published |
| [escaped-keys](escaped-keys.md) | from-kafka misjudged how keys are escaped |
| [exchanged-or-unlogged-rows](exchanged-or-unlogged-rows.md) | From-postgres missed what a table did while it was unlogged, and the weights of a partition that was exchanged |
| [expired-tombstone-before-marker](expired-tombstone-before-marker.md) | From-kafka missed an expired delete if only a transaction's marker came after it |
| [expired-tombstones](expired-tombstones.md) | From-kafka missed the deletes that a compacted topic had forgotten |
| [expiries-in-a-full-cluster](expiries-in-a-full-cluster.md) | In a full cluster, an expiry from Kafka took later offers along, and made no room |
| [feed-stuck-at-a-quota](feed-stuck-at-a-quota.md) | A feed stayed stuck at a quota, although its source fitted. **Fixed in part** |
| [feeds-stop-without-reason](feeds-stop-without-reason.md) | Feeds stopped without a reason, or too early |
| [former-parent-stops-the-feed](former-parent-stops-the-feed.md) | From-postgres stopped, and said to drop the graph, when a former parent of its table was written |
| [full-cluster-blocks-deletes](full-cluster-blocks-deletes.md) | Once the cluster was full, a connector was stuck even after its table was emptied |
| [generated-weight-ignored](generated-weight-ignored.md) | From-postgres gave every edge the weight 1 if the column `weight` was generated |
| [harmless-kafka-errors](harmless-kafka-errors.md) | A missing right to a consumer group, or one dead broker, stopped both Kafka connectors |
| [ids-written-in-two-ways](ids-written-in-two-ways.md) | With ids in char(n), deletes were dropped, and the texts 7 and 007 were one edge |
| [kafka-fields-misread](kafka-fields-misread.md) | from-kafka took one field for another |
| [keys-move-to-new-partitions](keys-move-to-new-partitions.md) | After partitions were added to its topic, to-kafka left old pairs in it |
| [keys-spelt-in-two-ways](keys-spelt-in-two-ways.md) | The check of keys looked at their numbers, and not at their bytes |
| [keys-that-passed-for-sound](keys-that-passed-for-sound.md) | From-kafka ended with a wrong graph on topics that its check of keys let through |
| [label-lost-in-a-quiet-graph](label-lost-in-a-quiet-graph.md) | to-postgres did not write a lost label again |
| [late-offer-outlives-its-deadline](late-offer-outlives-its-deadline.md) | An offer that from-kafka saves after its load's deadline stays for good. **Open** |
| [lost-slot-remedy](lost-slot-remedy.md) | The remedy that from-postgres named for a lost slot never worked |
| [manual-batch-clears-a-later-offer](manual-batch-clears-a-later-offer.md) | Under manual batches, an expiry from Kafka cleared an offer that was written after it |
| [marker-taken-for-a-delete](marker-taken-for-a-delete.md) | From-kafka stopped for good at a transaction's marker, after a long absence |
| [migration-waits-for-the-connector](migration-waits-for-the-connector.md) | A migration hung for good, with the table locked, if the server had made from-postgres its synchronous standby |
| [mysql-times-run-backwards](mysql-times-run-backwards.md) | A repeat from MySQL kept a deleted edge, if a statement had waited for a lock |
| [nested-domain-stalls-the-feed](nested-domain-stalls-the-feed.md) | from-postgres stood still at a delete if an end was a domain over a domain |
| [new-partition-taken-for-gone](new-partition-taken-for-gone.md) | From-postgres now and then copied a whole table again after a partition was made and filled in one transaction |
| [no-page-without-gateways](no-page-without-gateways.md) | With all gateways down, the alerts raised only a ticket |
| [old-certificate-under-tls-1.2](old-certificate-under-tls-1.2.md) | A certificate of version 1 failed under TLS 1.2 |
| [old-delete-follows-the-copy](old-delete-follows-the-copy.md) | A delete from before the copy ended a claim on the newer row |
| [old-postgres-misses-a-moved-partition](old-postgres-misses-a-moved-partition.md) | On PostgreSQL 13 and 14, the rows of an attached partition never reached the graph. **Fixed in part** |
| [one-graphs-gap-stops-all](one-graphs-gap-stops-all.md) | From-kafka stopped every graph of a topic for good when one of them met a gap |
| [overtaken-insert-comes-back](overtaken-insert-comes-back.md) | After a restart on a full cluster, from-kafka brought back an edge that it had deleted |
| [partition-moves-during-an-audit](partition-moves-during-an-audit.md) | From-postgres could keep a wrong edge, or lack one, if a partition moved a second time during an audit |
| [partitions-come-and-go](partitions-come-and-go.md) | A partition that was dropped left its edges in the graph, and one that was attached brought none |
| [partitions-lose-deletes](partitions-lose-deletes.md) | A partitioned table lost every delete, after the statement that from-postgres had named |
| [position-outgrows-its-room](position-outgrows-its-room.md) | The position of a topic with 250 long partitions did not fit |
| [position-says-too-little](position-says-too-little.md) | A position in a topic said too little |
| [postgres-13](postgres-13.md) | from-postgres did not work with PostgreSQL 13, which the documents promise |
| [postgres-bad-reverse-row-in-the-copy](postgres-bad-reverse-row-in-the-copy.md) | A copied row with a bad weight deleted the edge of its reverse row |
| [postgres-gone-back](postgres-gone-back.md) | After Postgres was restored or failed over, from-postgres ran on and skipped committed rows |
| [postgres-in-plain-text](postgres-in-plain-text.md) | The connectors spoke to Postgres in plain text, where psql would not |
| [postgres-spares-another-spelling](postgres-spares-another-spelling.md) | From-postgres kept the edge of a name's old spelling |
| [postgres-values-spelt-twice](postgres-values-spelt-twice.md) | from-postgres spelt one value in two ways |
| [publication-blocks-the-tables-writes](publication-blocks-the-tables-writes.md) | On Postgres 18, from-postgres made the table's own updates and deletes fail. **Fixed in part** |
| [quiet-partition-never-caught-up](quiet-partition-never-caught-up.md) | from-kafka could stop for good on a compacted topic that it had read to the end |
| [quiet-sink-misses-restore](quiet-sink-misses-restore.md) | While the graph was quiet, to-postgres missed that Postgres had gone back |
| [read-back-before-markers](read-back-before-markers.md) | After a slow write, to-kafka left a withdrawn pair in the committed topic |
| [records-saved-before-their-topic-is-checked](records-saved-before-their-topic-is-checked.md) | from-kafka saved records of a topic that was new, or had grown |
| [reject-follows-half-a-line](reject-follows-half-a-line.md) | A reject's line followed half of itself |
| [replay-ends-restored-claims](replay-ends-restored-claims.md) | After a restore, from-kafka ended the restored claims, and a load was booked twice |
| [restore-adds-rows-to-the-result-table](restore-adds-rows-to-the-result-table.md) | To-postgres kept the stale pairs that a restore had copied into the table that it had just made again |
| [restore-with-slot-made-by-hand](restore-with-slot-made-by-hand.md) | From-postgres kept rows that a restored server had lost, if the slot was then made by hand |
| [restore-without-positions-starts-afresh](restore-without-positions-starts-afresh.md) | After the restore of a named batch, from-kafka ran on with an edge that had been deleted |
| [result-table-filled-during-a-restore](result-table-filled-during-a-restore.md) | To-postgres kept stale and doubled pairs after a dump was restored, and then stood still |
| [result-table-replaced](result-table-replaced.md) | To-postgres left its table without most pairs after that was truncated, or restored from a dump |
| [result-topic-made-again-while-busy](result-topic-made-again-while-busy.md) | To-kafka left a topic without its older pairs if that was made again while results were written |
| [resumed-copy-skips-rows](resumed-copy-skips-rows.md) | A copy that went on after a crash skipped rows |
| [reverse-row-loses-its-edge](reverse-row-loses-its-edge.md) | In an undirected graph, deleting one direction's row took the other's edge |
| [rewritten-column](rewritten-column.md) | From-postgres kept the old edges and weights after `ALTER COLUMN … USING` |
| [right-vertex-taken-from-the-left-end](right-vertex-taken-from-the-left-end.md) | From-kafka deleted another vertex's edges for a `delete_right` that had both ends |
| [role-settings-change-the-feed](role-settings-change-the-feed.md) | A role's settings stalled, stopped or changed `from-postgres` |
| [row-security-stalls-the-feed](row-security-stalls-the-feed.md) | Row-level security stalled `from-postgres`, even with a policy that hides nothing |
| [slow-commit-takes-the-topic-back](slow-commit-takes-the-topic-back.md) | A to-kafka whose commit timed out took the topic back from its successor. **Fixed in part** |
| [snapshot-test-outrun](snapshot-test-outrun.md) | The test of a snapshot that goes on after kills failed by chance |
| [spreading-fills-a-neighbours-node](spreading-fills-a-neighbours-node.md) | An empty graph got 507 for good, after its neighbour had spread |
| [stand-ins-outlast-the-election](stand-ins-outlast-the-election.md) | After a missing log node had returned, a result came 0.2 s late |
| [standby-stops-vacuum](standby-stops-vacuum.md) | A to-postgres that stood by stopped VACUUM in the whole database, and ended when Postgres restarted |
| [table-replaced-unnoticed](table-replaced-unnoticed.md) | A table that was swapped, made again or taken out of its publication went unnoticed |
| [tansu-crashes-the-kafka-library](tansu-crashes-the-kafka-library.md) | An answer of Tansu's crashes the Kafka library. **Open** |
| [tests-share-a-port](tests-share-a-port.md) | A connector's test failed now and then with "Address already in use" |
| [top-moves-to-a-new-partition](top-moves-to-a-new-partition.md) | To-kafka moved `top` when its topic gained partitions, and a stale ranking stayed |
| [topic-made-again](topic-made-again.md) | After its topic was made again, from-kafka stopped, was started again, and skipped records |
| [traded-names](traded-names.md) | From-postgres kept wrong edges and weights after two columns, or two tables, had traded names for a while |
| [twin-delete-ends-a-claim](twin-delete-ends-a-claim.md) | A twin's delete ended a claim, if an update followed |
| [two-phase-slot](two-phase-slot.md) | From-postgres stood still at a prepared transaction, if its slot had been made for two phases |
| [two-writers-of-a-replaced-table](two-writers-of-a-replaced-table.md) | After a table was dropped, two to-postgres connectors wrote it, and a wrong pair stayed |
| [unchanged-value-taken-for-null](unchanged-value-taken-for-null.md) | From-postgres deleted an edge when another column of a wide row was updated |
| [unique-index-remade](unique-index-remade.md) | From-postgres lost an edge that had two rows while its unique index was away |
| [unkeyed-records-dropped-unnoticed](unkeyed-records-dropped-unnoticed.md) | from-kafka missed records without a key that the cleaner had dropped |
| [unpublished-edges-pass-for-empty](unpublished-edges-pass-for-empty.md) | From-postgres took a graph for empty whose edges were not published yet |
| [upgrade-splits-spaced-ids](upgrade-splits-spaced-ids.md) | After an upgrade, from-kafka gave each text id with a space around it a twin |
| [weight-column-changed](weight-column-changed.md) | A weight column that was dropped or added left wrong weights |
| [kafka-start-over-tls-stalls](kafka-start-over-tls-stalls.md) | A feed from Kafka over TLS once read nothing after its start. **Fixed in part** |
| [debezium-snapshot-aged-out](debezium-snapshot-aged-out.md) | A new graph silently lacked the rows of a snapshot that its topic had discarded |
| [debezium-snapshots-misread](debezium-snapshots-misread.md) | Debezium's snapshots ended claims, or went unnoticed |
| [debezium-writes-defaults](debezium-writes-defaults.md) | Debezium's defaults passed for a row's graph, or for its cost. **Fixed in part** |
| [delete-waits-for-a-replica-in-a-copy](delete-waits-for-a-replica-in-a-copy.md) | From-postgres kept the edge of a row whose delete had waited for a replica during the copy |
| [edited-batches-stay](edited-batches-stay.md) | To-postgres left edits of batches, and never got past a role's timeout |
| [grant-starts-a-copy](grant-starts-a-copy.md) | A grant made from-postgres copy its table again, and results showed halves of transactions. **Fixed in part** |
| [kafka-refuses-withdraw-and-decline](kafka-refuses-withdraw-and-decline.md) | From-kafka refuses withdraw and decline, and the manual did not say so. **Fixed in part** |
| [label-of-another-schema](label-of-another-schema.md) | To-postgres labelled a table with the batch of its namesake in another schema |
| [postgres-server-unchecked](postgres-server-unchecked.md) | The Postgres connectors did not check their server by default |
| [ranking-with-a-rounded-cost](ranking-with-a-rounded-cost.md) | To-kafka rounded a ranking's cost |
| [restart-applies-rows-again](restart-applies-rows-again.md) | A restart of Postgres made from-postgres insert every row again. **Fixed in part** |
| [slot-of-another-database](slot-of-another-database.md) | A slot of another database stopped a new graph's feed for good |
| [stale-metadata-stops-a-feed](stale-metadata-stops-a-feed.md) | One broker's stale metadata stopped from-kafka for good |
| [tombstone-with-the-other-key](tombstone-with-the-other-key.md) | A tombstone worked with only one of the manual's two keys |
| [debezium-stops-name-no-remedy](debezium-stops-name-no-remedy.md) | Two of from-kafka's stops did not name what was missing |
| [label-is-hidden](label-is-hidden.md) | To-postgres put a label where the manual's query did not find it. **Fixed in part** |
| [remade-topic-with-fewer-partitions](remade-topic-with-fewer-partitions.md) | From-kafka waited for ever on a topic that was made anew with fewer partitions |
| [restored-slot-meets-an-old-place](restored-slot-meets-an-old-place.md) | From-postgres kept a weight that a restore had lost, if the new slot was where the old one had been |
| [second-topic-has-too-small-segments](second-topic-has-too-small-segments.md) | To-kafka wrote nothing if the brokers found its second topic's settings invalid |
| [tombstone-deletes-the-reverse-edge](tombstone-deletes-the-reverse-edge.md) | A tombstone deleted the reverse edge on a topic whose keys had dst first. **Fixed in part** |
| [traded-ends-leave-a-weight](traded-ends-leave-a-weight.md) | From-postgres kept an old weight after the two ends had traded names for one update |
| [upgraded-feed-forgets-its-rejects](upgraded-feed-forgets-its-rejects.md) | After an upgrade, from-postgres left the edges of mended rows out |
| [backslashes-stop-the-feed](backslashes-stop-the-feed.md) | from-postgres did not start where backslashes are escapes |
| [tombstone-with-text-ids-is-lost](tombstone-with-text-ids-is-lost.md) | From-kafka lost a tombstone without a word if its key had text around the ids |
| [attached-table-is-copied-again](attached-table-is-copied-again.md) | from-postgres copies a table with weights after it has been attached or detached |
| [graph-named-by-a-number](graph-named-by-a-number.md) | From-kafka stopped at sound keys if its graph's name was a number |
| [upkeep-starts-a-copy](upkeep-starts-a-copy.md) | Routine upkeep made from-postgres copy its table again. **Fixed in part** |
| [parents-hide-weights](parents-hide-weights.md) | `from-postgres` missed weights that changed while the table, its parent or a new partition was attached elsewhere. **Fixed in part** |

| backups, the commands and Python | |
|---|---|
| [a-drain-under-load-is-refused](a-drain-under-load-is-refused.md) | A drain under a moderate load was refused, although the graph fitted |
| [add-ignores-the-folder-variable](add-ignores-the-folder-variable.md) | With `ROUNDHOUSE_DIR`, `add` and `replace` demanded an address |
| [backup-blames-a-held-job](backup-blames-a-held-job.md) | A backup said that a held job keeps failing |
| [backup-hangs-when-idle](backup-hangs-when-idle.md) | A backup hung for five minutes and failed, on a healthy and idle cluster |
| [backup-is-misread](backup-is-misread.md) | A backup was read as another graph, or made of a lost batch |
| [backup-is-outrun-by-a-full-log](backup-is-outrun-by-a-full-log.md) | Heavy writes kept a backup over a slow link from ever ending, once the log was half full. **Fixed in part** |
| [backup-is-outrun-by-the-log](backup-is-outrun-by-the-log.md) | A cluster that was written to faster than a backup's link could carry gave no backup. **Fixed in part** |
| [backup-is-silent-about-lost-positions](backup-is-silent-about-lost-positions.md) | A backup of a named batch left out its sources' positions without a word |
| [backup-lacks-a-new-graph](backup-lacks-a-new-graph.md) | A backup of all graphs lacked one that existed at its batch |
| [backup-lacks-acknowledged-updates](backup-lacks-acknowledged-updates.md) | A backup that was taken straight after a load lacked most of it, and said that all was well |
| [backup-replaces-another-after-409](backup-replaces-another-after-409.md) | After S3's 409, one backup replaced another |
| [bench-last-result-without-a-time](bench-last-result-without-a-time.md) | The benchmark called a right count of claims wrong |
| [booking-forgets-its-release](booking-forgets-its-release.md) | A `booking` whose block met an outage kept its pair, also after `resume()` |
| [booking-not-released](booking-not-released.md) | A `booking` block that failed could leave its pair held |
| [booking-stays-after-a-lost-write](booking-stays-after-a-lost-write.md) | A pair stayed booked if its release was the first to find a lost write |
| [closed-pipe](closed-pipe.md) | `demo | head` left five nodes running, and a refused claim could exit with 0 |
| [columns-in-capitals](columns-in-capitals.md) | Columns that were named in capitals were saved in the wrong places |
| [commands-fail-on-a-full-cluster](commands-fail-on-a-full-cluster.md) | `load --owner` and `restore --graph` failed on full clusters |
| [commands-send-a-tokens-comment](commands-send-a-tokens-comment.md) | The commands sent a token file's comment as part of the token |
| [copied-folder](copied-folder.md) | `load --dir A` saved its rows in a copy of that folder |
| [ctrl-c-saves-half-a-line](ctrl-c-saves-half-a-line.md) | Ctrl-C on a pipe into `load` could save half a line as an edge |
| [damaged-gzip-saves-wrong-rows](damaged-gzip-saves-wrong-rows.md) | `load` saved rows from a damaged gzip that the file never had |
| [dots-vanish-from-a-path](dots-vanish-from-a-path.md) | The commands could not look up the text ids `.` and `..` |
| [down-after-a-move](down-after-a-move.md) | `down` ended with 0, and the nodes went on running |
| [dry-run-in-a-body](dry-run-in-a-body.md) | A write with `"dry_run": true` was applied |
| [edge-lists-misread](edge-lists-misread.md) | `load` misread NetworkX's edge lists |
| [first-graphs-are-not-laid-out](first-graphs-are-not-laid-out.md) | `restore` ignored the layouts in a backup of only `compat` and `routes` |
| [forked-child-releases-a-booking](forked-child-releases-a-booking.md) | A forked process released its parent's booking, and the pair was booked twice |
| [forked-child-stops-local](forked-child-stops-local.md) | A forked process stopped its parent's `local()` cluster, and removed its data |
| [full-backup-without-its-layouts](full-backup-without-its-layouts.md) | A nearly full backup does not fit an equal cluster if its graphs cannot be put where they were. **Open** |
| [full-cluster-does-not-fit-its-equal](full-cluster-does-not-fit-its-equal.md) | The backup of a nearly full cluster with several graphs did not fit an equal one. **Fixed in part** |
| [given-up-restore-keeps-the-room](given-up-restore-keeps-the-room.md) | After a restore that was given up, an empty cluster said that it was full |
| [graphs-restored-one-by-one-do-not-fit](graphs-restored-one-by-one-do-not-fit.md) | A full cluster's graphs did not fit an equal one if each was restored with `--graph` |
| [history-in-another-language](history-in-another-language.md) | `load` and Python saved the deletes of a column such as `Zustand` as inserts. **Fixed in part** |
| [hubs-do-not-restore](hubs-do-not-restore.md) | A backup with large hubs did not restore into an equal cluster |
| [index-in-parquet-swaps-the-ends](index-in-parquet-swaps-the-ends.md) | `load` swapped the ends of a Parquet file with an index of pandas |
| [interrupt-leaves-the-pool-locked](interrupt-leaves-the-pool-locked.md) | After a Ctrl-C at a rare moment, Python's `resume()` hangs |
| [last-attempt-hides-the-reason](last-attempt-hides-the-reason.md) | Python's `Unavailable` could name a timeout of milliseconds in place of an unknown issuer |
| [load-answers-another-question](load-answers-another-question.md) | `load` and Python maximised costs, made streets one-way, and split one name into two. **Fixed in part** |
| [load-changes-updates](load-changes-updates.md) | `load` dropped the weights of lines of updates, and made claims of releases |
| [load-guesses-at-numbers](load-guesses-at-numbers.md) | `load` guessed at numbers and columns with two meanings |
| [load-loses-rows-of-names](load-loses-rows-of-names.md) | `load` lost or invented rows of names, and succeeded |
| [load-of-text-claims-is-too-large](load-of-text-claims-is-too-large.md) | `load --owner` with text ids got 413 on small nodes |
| [load-reports-untruly](load-reports-untruly.md) | `load` succeeded although its graph did not show its rows |
| [load-swapped-columns](load-swapped-columns.md) | `load` saved carriers as loads from a file headed `right,left` |
| [load-takes-comments-for-headers-and-names](load-takes-comments-for-headers-and-names.md) | `load` took comments for headers, and for rows of names. **Fixed in part** |
| [load-takes-one-column-for-another](load-takes-one-column-for-another.md) | `load` took a carrier or a weight for a duration |
| [local-stops-another-cluster](local-stops-another-cluster.md) | `roundhouse.local(folder=)` stopped a running cluster that was not its own |
| [long-placing-is-refused](long-placing-is-refused.md) | From about 600 cells up, a restore never put a full cluster's graphs where they were |
| [lookup-json-lacks-empty-fields](lookup-json-lacks-empty-fields.md) | `matching --left --json` and `--right --json` left out the fields that were empty |
| [lost-write-jams-a-client](lost-write-jams-a-client.md) | After a forced recovery, a running client got 409 for ever, or a false `HistoryChanged` |
| [manual-restore-is-refused](manual-restore-is-refused.md) | Under manual batches, a full cluster's backup did not fit its equal |
| [marks-that-only-later-rows-show](marks-that-only-later-rows-show.md) | Flags of deletes, headers of numbers and matrices were saved as edges. **Fixed in part** |
| [one-way-arcs-go-both-ways](one-way-arcs-go-both-ways.md) | `load` made one-way streets two-way |
| [ops-seen-only-in-the-first-row](ops-seen-only-in-the-first-row.md) | A column of ops was noticed only by its name or its first row |
| [proxys-refusal-taken-for-the-clusters](proxys-refusal-taken-for-the-clusters.md) | A proxy's own 404 made the clients call a saved write refused, and a graph dropped that was not |
| [python-drops-weights](python-drops-weights.md) | Python saved weights of 1 in a graph that had just been made again with weights |
| [python-fork](python-fork.md) | A forked Python process was told that its write was saved, and it was not |
| [python-generators](python-generators.md) | Python's `insert` returned a receipt and saved nothing |
| [python-large-mix-refuses-delete-on-release](python-large-mix-refuses-delete-on-release.md) | A large `apply` refused `delete_on_release` |
| [python-misreads-fields](python-misreads-fields.md) | Python dropped the weights of named tuples, and took a capacity for its vertex |
| [python-name-and-its-text](python-name-and-its-text.md) | Python booked one load twice, as a UUID and as its text |
| [python-name-reaches-another-graph](python-name-reaches-another-graph.md) | In Python, the name `acme-x/../compat` read and dropped `compat` |
| [python-named-rows](python-named-rows.md) | Python saved a price as a load, and a table's index as its loads |
| [python-one-name-two-ids](python-one-name-two-ids.md) | Two Python processes gave one name two ids, and booked one load twice |
| [python-saves-a-count-as-an-end](python-saves-a-count-as-an-end.md) | Python saved a frame that was grouped by `src` and `dest` as the edges (src, count) |
| [python-saves-other-edges](python-saves-other-edges.md) | Python saved other edges than it was given |
| [python-sparse-array-takes-memory-by-shape](python-sparse-array-takes-memory-by-shape.md) | A square sparse array took memory by its shape |
| [python-versions-spell-names-apart](python-versions-spell-names-apart.md) | Python 3.11 and 3.12 gave one name two ids, and a load was booked twice |
| [python-writes-untruly](python-writes-untruly.md) | Python's writes dropped input or reported untruly |
| [racing-up-memory](racing-up-memory.md) | Two `up --memory` at once both failed, and left the cluster stopped |
| [repeats-reorder-saved-rows](repeats-reorder-saved-rows.md) | Python's `saved_rows` was untrue with `repeats=` |
| [restart-ends-the-wait-for-the-archive](restart-ends-the-wait-for-the-archive.md) | A restart ended a dropped graph's wait for the archive |
| [restore-and-deadlines](restore-and-deadlines.md) | Restores went wrong beside deadlines, other writers and manual batches |
| [restore-begun-with-a-node-down](restore-begun-with-a-node-down.md) | A restore that had found a node down did not fit once the node was back. **Fixed in part** |
| [restore-blames-another-client](restore-blames-another-client.md) | During an upgrade, `restore --again` blamed another client for its own writes |
| [restore-deletes-an-edge](restore-deletes-an-edge.md) | A restore into an equal cluster lost an edge, and said that all was well |
| [restore-drops-saved-updates](restore-drops-saved-updates.md) | `restore` took a cluster with unpublished updates for empty, and dropped them |
| [restore-drops-the-first-graphs](restore-drops-the-first-graphs.md) | Restoring one graph dropped `compat` and `routes` |
| [restore-ignores-zones](restore-ignores-zones.md) | A restore could put both twins of a cell into one zone |
| [restore-of-many-graphs](restore-of-many-graphs.md) | A backup of 256 graphs did not restore, and `--again` failed on a graph that was whole |
| [restore-refused-the-spare-room](restore-refused-the-spare-room.md) | A restore got 507 in a cluster that was half full |
| [restore-shifts-cells-in-vain](restore-shifts-cells-in-vain.md) | Restoring a full cluster of many graphs took up to ten times as long |
| [restored-graph-takes-few-claims](restored-graph-takes-few-claims.md) | A full backup of 0.2.0 no longer fitted, and then restored graphs took few claims |
| [client-keeps-to-a-dead-gateway](client-keeps-to-a-dead-gateway.md) | The Rust client kept to a dead gateway while the others were unwell |
| [resume-forgets-a-call](resume-forgets-a-call.md) | Python's `resume()` returned as if done, with an insert not sent or a pair not released |
| [resume-overtaken-by-a-thread](resume-overtaken-by-a-thread.md) | Python's `resume()` returned while another thread was still resuming the write, and a deleted edge stayed |
| [resume-saves-a-refilled-buffer](resume-saves-a-refilled-buffer.md) | Python's `resume()` saved what the caller's buffer held by then |
| [rewritten-file-loses-its-permissions](rewritten-file-loses-its-permissions.md) | `replace` made a private configuration readable by all |
| [salvage-misses-lost-drops](salvage-misses-lost-drops.md) | A salvage did not warn of a run on old copies that had lost only a drop |
| [salvage-refuses-a-running-expiry](salvage-refuses-a-running-expiry.md) | `salvage` refused sound folders if something was just running out |
| [second-readings-saved](second-readings-saved.md) | Input with a second reading was saved |
| [second-restore-puts-a-position-back](second-restore-puts-a-position-back.md) | `restore --again` put a connector's position back |
| [slow-backup-never-ends](slow-backup-never-ends.md) | A cluster that was written to gave no backup if the copy took over half a minute |
| [small-hubs-do-not-restore](small-hubs-do-not-restore.md) | A full cluster's backup did not fit its equal if small hubs met under the new hash |
| [smaller-node-purges-dropped-graphs](smaller-node-purges-dropped-graphs.md) | Less memory on one node purged all dropped graphs |
| [smallest-nodes-keep-no-room](smallest-nodes-keep-no-room.md) | On nodes of 24 MiB, a full cluster's backup often did not fit its equal |
| [source-named-dot](source-named-dot.md) | A backup with a source named `.` or `..` did not restore |
| [stable-names-refused](stable-names-refused.md) | Python refused some names that every process spells alike, and gave others a new id |
| [sticky-follower-stays](sticky-follower-stays.md) | A Rust follower with `sticky` never left a gateway that was cut off |
| [stray-mark-makes-a-twin](stray-mark-makes-a-twin.md) | A stray mark made a twin of a truck |
| [subscriber-misses-another-history](subscriber-misses-another-history.md) | A subscriber kept a claim that the cluster had lost |
| [sums-of-rounded-weights](sums-of-rounded-weights.md) | `sum` added up rounded weights |
| [two-backups-in-one-folder](two-backups-in-one-folder.md) | Two backups into one folder both succeeded, and it did not restore |
| [two-columns-of-one-name](two-columns-of-one-name.md) | `load` saved the first of two columns that had the same name |
| [undrop-refuses-a-former-id](undrop-refuses-a-former-id.md) | `roundhouse undrop --id` refused an id that HTTP takes |
| [up-skips-a-stopping-node](up-skips-a-stopping-node.md) | `kill PID; roundhouse up` left the node down |
| [usual-numbers-are-refused](usual-numbers-are-refused.md) | Matrices and scores of 0 were refused, and other refusals named the wrong cause |
| [views-of-edges-are-misread](views-of-edges-are-misread.md) | Python misread NetworkX's views of edges |
| [weight-beside-cost](weight-beside-cost.md) | A load's weight was taken for its cost |
| [weight-taken-for-an-end](weight-taken-for-an-end.md) | `load --weight` took that column for a vertex too |
| [write-while-pandas-is-imported](write-while-pandas-is-imported.md) | A Python write failed with "module 'pandas' has no attribute 'DataFrame'" |
| [any-refusal-ends-the-wait-for-the-archive](any-refusal-ends-the-wait-for-the-archive.md) | Any refused write cut the wait for the archive from 30 s to 2 s |
| [backup-of-a-batch-before-an-undrop](backup-of-a-batch-before-an-undrop.md) | After an undrop, `backup --batch` gave another graph under the name |
| [backup-of-many-graphs-is-called-damaged](backup-of-many-graphs-is-called-damaged.md) | A backup of 750 graphs succeeded, and could not be restored |
| [base-goes-to-a-namesake](base-goes-to-a-namesake.md) | Under manual batches, a base was given to the wrong graph of a name |
| [changes-across-a-replaced-graph](changes-across-a-replaced-graph.md) | A mirror that was kept by `changes` kept a replaced graph's pairs. **Fixed in part** |
| [clients-round-the-cost](clients-round-the-cost.md) | The commands and Python rounded the cost of freight |
| [copy-is-refused-by-its-quota](copy-is-refused-by-its-quota.md) | A copy of a graph was refused by the original's quota |
| [demand-is-read-as-roads](demand-is-read-as-roads.md) | A table of demand became roads, and `set_demand` had none of the checks of `insert` |
| [far-follower-never-catches-up](far-follower-never-catches-up.md) | A follower 40 ms away could not keep up with 50 updates a second |
| [follower-drops-an-unnamed-graph](follower-drops-an-unnamed-graph.md) | A follower with a mistyped `--graph` archived nothing |
| [follower-loses-a-new-leader](follower-loses-a-new-leader.md) | After `replace`, the follower never found the new leader |
| [fork-beside-a-write-hangs](fork-beside-a-write-hangs.md) | A process that forked while another thread wrote hung at its first write |
| [history-is-silent-about-a-gap](history-is-silent-about-a-gap.md) | `history --from --to` was silent about a gap |
| [large-segment-stops-the-follower](large-segment-stops-the-follower.md) | One large segment stopped the follower for good |
| [matrix-totals-win-a-load](matrix-totals-win-a-load.md) | A matrix's totals or ids became a carrier, and one large cost rounded the others away. **Fixed in part** |
| [moment-loses-a-forgotten-source](moment-loses-a-forgotten-source.md) | A moment lost a source without the promised warning |
| [new-node-key-ends-the-archive](new-node-key-ends-the-archive.md) | Renewing `node.pem` ended the archive in silence |
| [overbooked-truck-spoils-a-base](overbooked-truck-spoils-a-base.md) | An archive whose base had an overbooked truck restored nothing |
| [python-misreports-a-stopped-write](python-misreports-a-stopped-write.md) | Python's `saved_rows` and `resume()` misled about a write that had stopped |
| [salvage-hides-in-an-archive](salvage-hides-in-an-archive.md) | A salvage into an archive's place succeeded, and `restore` gave the older archive |
| [standby-leader-forgets-the-archive](standby-leader-forgets-the-archive.md) | A standby that led the log knew nothing of the archive |
| [status-is-content-with-a-dead-archive](status-is-content-with-a-dead-archive.md) | The status was content with an archive that restored nothing |
| [stopped-load-hides-an-early-request](stopped-load-hides-an-early-request.md) | An interrupted `load` said that no later row was saved, when a whole request was |
| [streets-lose-or-keep-a-direction](streets-lose-or-keep-a-direction.md) | Tables of streets lost directions, or kept those that they ruled out |
| [upgrade-cuts-the-follower-off](upgrade-cuts-the-follower-off.md) | A rolling upgrade cut off a follower that still ran 0.4.0 |
| [what-if-stays-with-a-paused-gateway](what-if-stays-with-a-paused-gateway.md) | A what-if waited out its patience on a paused gateway |
| [numbered-street-is-overlooked](numbered-street-is-overlooked.md) | Python overlooked a closed way if numbers went into a graph with text ids |
| [equal-shipments-become-one](equal-shipments-become-one.md) | Python's set_demand dropped a second shipment of the same amount |
| [sparse-padding-becomes-edges](sparse-padding-becomes-edges.md) | Python saved the padding of a sparse array as edges of cost 0 |
| [two-way-rows-are-not-atomic](two-way-rows-are-not-atomic.md) | In Python, 15,000 rows that go both ways were not one atomic write. **Fixed in part** |
| [command-shuts-the-follower-out](command-shuts-the-follower-out.md) | One command in 64 shut the archive's follower out |
| [live-archive-hides-a-dead-one](live-archive-hides-a-dead-one.md) | A live archive hid a dead one |
| [short-disks-outrun-the-follower](short-disks-outrun-the-follower.md) | On short disks, the log was cut under a follower that kept its promise |
| [chart-cannot-restore-with-keys](chart-cannot-restore-with-keys.md) | With keys, the chart's cluster could not be restored |
| [moment-has-later-positions](moment-has-later-positions.md) | A restored moment has sources and positions of later batches |
| [standby-raises-the-format-under-an-old-follower](standby-raises-the-format-under-an-old-follower.md) | the follower was shut out, the status had no warning, and the archive got a gap. |
| [down-misses-a-linked-folder](down-misses-a-linked-folder.md) | it said "stopped 0 nodes" and ended with 0. |
| [demand-lacks-two-checks](demand-lacks-two-checks.md) | Demand took names that look alike, and `load --delete` took it for roads |
| [single-claim-loses-held](single-claim-loses-held.md) | A single claim's `held` reached no client |

| betweenness, and graphs that fail | |
|---|---|
| [a-failing-move-holds-up-others](a-failing-move-holds-up-others.md) | A graph whose move kept failing kept all others from moving, and from being backed up |
| [a-panic-stops-every-graph](a-panic-stops-every-graph.md) | A job that panicked took every graph down with it, for good |
| [betweenness-counts-overflow](betweenness-counts-overflow.md) | A cluster with enough memory would have acknowledged a graph of betweenness whose jobs overflow |
| [betweenness-slow-to-catch-up](betweenness-slow-to-catch-up.md) | After a restart, a betweenness of 800,000 routes took over 90 s to catch up where nodes share cores |
| [dropped-search-holds-its-node](dropped-search-holds-its-node.md) | After a graph was dropped during a long search, its node started nothing else for minutes |
| [edge-ranking-not-rough](edge-ranking-not-rough.md) | A ranking of edges that was only noise had `rough: false` |
| [edges-outside-the-error-bound](edges-outside-the-error-bound.md) | Scores of edges were outside `error_bound` |
| [equal-scores-out-of-order](equal-scores-out-of-order.md) | Vertices with the same exact score were now and then listed with different scores, and not by id |
| [error-bound-missed](error-bound-missed.md) | A listed score was outside `error_bound` in three or four results of ten |
| [error-bound-uneven-strata](error-bound-uneven-strata.md) | A contraction's score was outside `error_bound` in three results of ten, where some strata held many more vertices than others |
| [failing-workers-outrun-a-job](failing-workers-outrun-a-job.md) | Betweenness has no result while its workers fail more often than a job takes. **Open** |
| [grid-bound-says-nothing](grid-bound-says-nothing.md) | On a large grid of equal weights, `error_bound` is far above the best score. **Open** |
| [halted-graph-and-moves](halted-graph-and-moves.md) | A graph whose job kept failing kept all others from spreading |
| [halted-graph-fills-the-log](halted-graph-fills-the-log.md) | A halted matching stopped all graphs' writes |
| [halted-graph-has-no-backup](halted-graph-has-no-backup.md) | No backup can be taken that includes a graph whose job keeps failing |
| [halted-move-holds-up-a-drain](halted-move-holds-up-a-drain.md) | A drain never ended while a graph on that node had a move that kept failing |
| [large-worker-refuses-large-inserts](large-worker-refuses-large-inserts.md) | Beside a far larger worker, a graph of betweenness answered large requests with 507 though it was empty |
| [log-node-that-never-started-stops-restart](log-node-that-never-started-stops-restart.md) | After a `replace` whose new node could not start, the next restart never came up |
| [lone-vertices-do-not-count](lone-vertices-do-not-count.md) | Vertices without an edge did not count in betweenness |
| [long-job-fills-the-log](long-job-fills-the-log.md) | While a job of betweenness runs for many minutes, other graphs' writes get 429 |
| [lost-graph-stops-all](lost-graph-stops-all.md) | A graph that has lost its workers fills the log, and stops all others |
| [mended-graph-waits-for-a-close](mended-graph-waits-for-a-close.md) | Under manual batches, a graph that had halted never published the batches that closed meanwhile |
| [nearly-full-routes-429](nearly-full-routes-429.md) | Near the end of a load of routes on three nodes, a large insert got 429 for over 90 s |
| [neighbour-does-not-make-way](neighbour-does-not-make-way.md) | A graph got 507 until another graph on its nodes was given more edges, and moved. **Fixed in part** |
| [old-scores-outgrow-temporary-files](old-scores-outgrow-temporary-files.md) | A minute of results takes more temporary files than are promised. **Open** |
| [ordering-loses-a-hub](ordering-loses-a-hub.md) | A legal route graph ended every node that was given one of its cells |
| [outgrown-pairs-left-out](outgrown-pairs-left-out.md) | A port of rank 60 was missing from the top 10,000 |
| [owed-close-is-not-tried-again](owed-close-is-not-tried-again.md) | A mended graph's manual batches stayed unpublished if too many results were readable just then |
| [pairs-panic-on-a-vertex-without-roads](pairs-panic-on-a-vertex-without-roads.md) | A vertex without an open edge could stop a graph that is searched by pairs |
| [passing-names-are-kept](passing-names-are-kept.md) | Betweenness kept the names that one request inserted and deleted |
| [restarting-node-stops-betweenness](restarting-node-stops-betweenness.md) | One worker that kept restarting stopped betweenness for as long as it did so |
| [revision-takes-minutes](revision-takes-minutes.md) | Two inserts took minutes, where ranking the graph anew took two seconds |
| [rough-edges-bring-no-warning](rough-edges-bring-no-warning.md) | An answer had `rough: true`, and the status had no warning |
| [rounded-squares-erase-the-variance](rounded-squares-erase-the-variance.md) | The best vertices missed `error_bound` by ten times where paths tied three ways |
| [score-above-one](score-above-one.md) | The hub of a star scored 1.0000017 |
| [shares-of-edges-fill-the-disk](shares-of-edges-fill-the-disk.md) | A job on 30,000 edges took 200 MiB of temporary files |
| [small-graphs-lost-their-samples](small-graphs-lost-their-samples.md) | Grids and small graphs were ranked from up to half as many samples, for a wait that they had never caused. **Fixed in part** |
| [text-ties-cut-by-hash](text-ties-cut-by-hash.md) | With text ids, ties at rank 10,000 were cut by hash |
| [three-jobs-after-a-restart](three-jobs-after-a-restart.md) | After two restarts, betweenness had three long jobs to run before the cluster was healthy |
| [two-long-jobs-hold-up-a-third](two-long-jobs-hold-up-a-third.md) | Two long jobs on a node held up every other graph of betweenness or degree |
| [last-open-edge-halts-betweenness](last-open-edge-halts-betweenness.md) | A graph of over 4,096 vertices stopped for good when its last open edge went |
| [lone-vertices-make-a-job-quadratic](lone-vertices-make-a-job-quadratic.md) | Vertices without open edges made a job of betweenness quadratic |
| [small-what-if-is-sampled](small-what-if-is-sampled.md) | A what-if between two graphs of 4,096 vertices was sampled |
| [outage-lengthens-the-wait-for-a-checkpoint](outage-lengthens-the-wait-for-a-checkpoint.md) | After an outage, betweenness waited 15 s for a checkpoint that saved nothing |
| [planned-stop-holds-up-rankings](planned-stop-holds-up-rankings.md) | A planned stop held up reads of betweenness, which the checker took for a gap in the matching |
| [large-roads-are-ranked-half-as-often](large-roads-are-ranked-half-as-often.md) | A large road network was ranked half as often as by 0.3.0 |
| [long-what-if-loses-its-names](long-what-if-loses-its-names.md) | A long what-if on text ids ended in 410 |
| [small-demand-ignores-the-memory](small-demand-ignores-the-memory.md) | Demand took minutes on nodes with many times the promised memory |
| [hung-computing-keeps-betweenness](hung-computing-keeps-betweenness.md) | Betweenness has no result while a worker's computing hangs and its heartbeats go on. **Open** |

| the gateway and keys | |
|---|---|
| [a-cut-off-gateway-says-no-news](a-cut-off-gateway-says-no-news.md) | A gateway that is cut off says "no news" |
| [arrow-offsets](arrow-offsets.md) | A malformed Arrow stream was applied, and held other writes up for ten seconds |
| [bytes-behind-the-last-request](bytes-behind-the-last-request.md) | A request with a line break too many got a reset in place of its answer |
| [clients-pass-their-rights](clients-pass-their-rights.md) | A writer passed its quota by its producer's name, and four lesser holes in the guards |
| [console-late-release](console-late-release.md) | A late release from the console ended a newer booking |
| [console-reaches-a-newer-graph](console-reaches-a-newer-graph.md) | A press in the console acted on a newer graph of the same name |
| [console-shows-false-things](console-shows-false-things.md) | The console showed false things as current |
| [console-wrong-answers](console-wrong-answers.md) | The console booked a carrier that nobody had chosen |
| [dns-rebinding](dns-rebinding.md) | A web page could read and drop the graphs of a cluster without tokens |
| [empty-writes-take-reads-turns](empty-writes-take-reads-turns.md) | A flood of requests that only move a source took a gateway past its budget for requests, and held up its reads |
| [followers-lack-files](followers-lack-files.md) | A gateway of 512 MiB refused followers before it had 10,000 |
| [followers-of-fleets-stop-results](followers-of-fleets-stop-results.md) | Followers of large fleets stop a graph's results |
| [fuzzer-reads-half-a-status](fuzzer-reads-half-a-status.md) | The fuzzer of HTTP failed now and then on a sound answer |
| [gateway-without-a-server](gateway-without-a-server.md) | A gateway reset every connection for good, said nothing, and the cluster was healthy |
| [healthz-fails-on-takeover](healthz-fails-on-takeover.md) | `/healthz` failed on nodes that had long caught up |
| [idle-tls-clients-cut-downloads-off](idle-tls-clients-cut-downloads-off.md) | Beyond the cap on TLS clients, idle ones cut off downloads and followers |
| [keys-leaves-a-bad-file](keys-leaves-a-bad-file.md) | `keys` succeeded, and no gateway would start with its files |
| [latin-1-id-in-a-query](latin-1-id-in-a-query.md) | An id in Latin-1 was taken for another text |
| [leader-calls-memory](leader-calls-memory.md) | 1,500 reads of a graph's sources took an empty leader over its cap |
| [new-gateway-without-a-certificate](new-gateway-without-a-certificate.md) | With keys, `replace` succeeded, and no client could use the new gateway |
| [no-thread-ends-the-node](no-thread-ends-the-node.md) | A machine that was out of threads for a moment lost all its nodes |
| [open-files](open-files.md) | Idle clients took the log's file descriptors, and writes stopped |
| [placeholder-host](placeholder-host.md) | A program that wrote `Host: x` got 403 for every request |
| [producers-name-passes-a-quota](producers-name-passes-a-quota.md) | Without tokens, a producer's name passed a quota |
| [read-loses-its-headers-in-a-drop](read-loses-its-headers-in-a-drop.md) | A read that raced a drop lacked `Roundhouse-Ids`, and Python turned `007` into 7 |
| [readable-data](readable-data.md) | Every user of the machine could read the data, and with it the secret seed |
| [reader-stops-writes](reader-stops-writes.md) | A token for reading one graph could stop all writes |
| [silent-issuer](silent-issuer.md) | `roundhouse keys` replaced `ca.pem` without a word |
| [status-copies-memory](status-copies-memory.md) | 2,000 readers of the status took a gateway over its cap |
| [subscribers-evict-each-other](subscribers-evict-each-other.md) | Far over the cap, subscribers evicted each other |
| [tenants-share-producers](tenants-share-producers.md) | A token for some graphs could use up another tenant's producer. **Fixed in part** |
| [tls-clients-cut-each-other-off](tls-clients-cut-each-other-off.md) | With TLS, steady clients cut each other off |
| [tls-cut-stream](tls-cut-stream.md) | Over TLS and HTTP/1.0, a stream that was cut off looked whole |
| [unknown-parameter](unknown-parameter.md) | `updates?dry_run=true` really deleted |
| [up-with-keys](up-with-keys.md) | `up` did not return on a cluster that had been given keys |
| [wait-cut-short](wait-cut-short.md) | A read with `min_batch` got its 503 long before its `wait_ms` |
| [waiting-heads-memory](waiting-heads-memory.md) | Waiting reads with large heads took a gateway over its cap |
| [bad-token-file-stops-revocation](bad-token-file-stops-revocation.md) | One unusable token file kept all old tokens in force |
| [changes-of-graphs-have-no-bookmark](changes-of-graphs-have-no-bookmark.md) | Creations, quotas, drops and undrops were answered without a bookmark |
| [console-guesses-what-the-gateway-knows](console-guesses-what-the-gateway-knows.md) | The console showed a dropped graph's what-if, and guessed what the gateway had said |
| [receipt-of-a-position-is-never-published](receipt-of-a-position-is-never-published.md) | The batch of a request that only moved a source was never published |
| [routes-miss-rights-and-tickets](routes-miss-rights-and-tickets.md) | A writer could renumber all batches, and three routes ignored void tickets |
| [source-position-is-changed](source-position-is-changed.md) | A source's position that was not UTF-8 was saved with other bytes |
| [tenants-write-taken-for-a-repeat](tenants-write-taken-for-a-repeat.md) | One tenant's write was taken for a repeat of another's |
| [tiny-cost-is-refused](tiny-cost-is-refused.md) | A number with over 38 places was taken for no number |
| [token-in-plain-text](token-in-plain-text.md) | `restore --config` sent the admin's token in plain text |
| [waiting-read-outlives-its-token](waiting-read-outlives-its-token.md) | A read that was waiting when its token was revoked was shown later data |
| [keys-ignores-a-host](keys-ignores-a-host.md) | `keys --host` did nothing, and succeeded, without the issuer's key |
| [ranking-needs-the-disk](ranking-needs-the-disk.md) | A long ranking got 503 from a gateway whose disk was full |
| [unread-tokens-are-refused](unread-tokens-are-refused.md) | A gateway that could not read its tokens refused valid ones for good |
| [claims-wait-behind-bulk-writes](claims-wait-behind-bulk-writes.md) | Lists of claims and small writes waited behind another graph's bulk writes |
| [slow-subscribers-stop-a-fast-one](slow-subscribers-stop-a-fast-one.md) | Slow subscribers stopped a fast one, and a short pause cut half of them off. **Fixed in part** |
| [nodes-trust-their-network](nodes-trust-their-network.md) | A flood from many addresses delays connections between nodes. **Fixed in part** |
| [paused-subscribers-fill-the-disk](paused-subscribers-fill-the-disk.md) | Paused subscribers filled the disk, and the log stopped |
| [removed-names-are-slow-to-send](removed-names-are-slow-to-send.md) | With text ids, removals cost subscribers ten times what insertions do. **Open** |

| the log, disks and recovery | |
|---|---|
| [a-move-after-a-forced-recovery-never-ends](a-move-after-a-forced-recovery-never-ends.md) | A move that began just after a forced recovery could never end |
| [absent-node-never-finds-new-leader](absent-node-never-finds-new-leader.md) | A worker that was paused during a `replace` stayed silent for good |
| [adopted-checkpoint-passes-the-cap](adopted-checkpoint-passes-the-cap.md) | An adopted checkpoint could take its nodes over their memory cap |
| [adopted-checkpoint-takes-unknown-room](adopted-checkpoint-takes-unknown-room.md) | Right after a forced recovery, a full cluster took inserts for which it had no room |
| [adopted-graph-is-taken-for-empty](adopted-graph-is-taken-for-empty.md) | After a forced recovery, a drain moved a full graph to cells that could not hold it |
| [adoption-leaves-sources-behind](adoption-leaves-sources-behind.md) | After a forced recovery, a connector applied records that its graph already had |
| [adoption-panics-in-the-ledger](adoption-panics-in-the-ledger.md) | A forced recovery could make every log node panic at every start |
| [called-off-replacement-is-made](called-off-replacement-is-made.md) | A `replace` that had been called off was made all the same, and two that overlapped undid each other |
| [cell-left-to-a-lagging-copy](cell-left-to-a-lagging-copy.md) | Results stopped for 3 s when a cell went back to a restarted node that was slow |
| [chains-use-up-open-files](chains-use-up-open-files.md) | Checkpoint chains used up the open files |
| [checkpoints-given-up-after-a-failed-read](checkpoints-given-up-after-a-failed-read.md) | Sound checkpoints were given up for good after reads had failed |
| [checkpoints-of-two-histories-meet](checkpoints-of-two-histories-meet.md) | After a run on old copies, cells of two histories met and their nodes crashed. **Fixed in part** |
| [configuration-goes-back](configuration-goes-back.md) | After a loss of power, the configuration was as before `force-recovery` |
| [damaged-checkpoint-counts-on](damaged-checkpoint-counts-on.md) | A node that had sent a damaged checkpoint went on counting as its replica |
| [damaged-checkpoint-displaces-a-sound-one](damaged-checkpoint-displaces-a-sound-one.md) | A forced recovery gave up a sound checkpoint for a later one that was damaged, and so lost the whole graph |
| [damaged-second-log-is-mended](damaged-second-log-is-mended.md) | A damaged second log was mended from the cluster's, and then overruled it |
| [drained-worker-returns-to-the-board](drained-worker-returns-to-the-board.md) | After a forced recovery, a worker that had been drained was silent for ever |
| [emptied-majority-goes-back](emptied-majority-goes-back.md) | With most of the log's disks emptied, the cluster went back, said healthy, and gave old batch numbers other results |
| [emptied-segment-unnoticed](emptied-segment-unnoticed.md) | An emptied segment of the log went unnoticed for over a minute |
| [export-adopted-as-checkpoint](export-adopted-as-checkpoint.md) | A forced recovery took a fresh export for a checkpoint, and the graph never published again |
| [failed-read-deletes-a-returned-log](failed-read-deletes-a-returned-log.md) | One failed read deleted the log of a node that a forced recovery had once named as lost |
| [failed-read-ends-a-mend](failed-read-ends-a-mend.md) | A forced recovery dropped saved updates if a peer's read failed while the longest log was mended |
| [failed-reads-cut-the-log](failed-reads-cut-the-log.md) | Two failed reads at a start cut the log short for good |
| [first-layout-is-forgotten](first-layout-is-forgotten.md) | After a forced recovery, a graph that the cluster began with was stranded beside its whole checkpoint |
| [fleet-stalls-the-conversion](fleet-stalls-the-conversion.md) | Upgrading from 0.1.0 took minutes with one large fleet |
| [folder-of-a-copy-overrules-the-original](folder-of-a-copy-overrules-the-original.md) | A folder from a copy of the cluster overruled the original's logs. **Fixed in part** |
| [folder-of-another-format](folder-of-another-format.md) | A folder of another format could be taken over if one read of its `identity` failed |
| [forced-recovery-feeds-old-numbers](forced-recovery-feeds-old-numbers.md) | An ordinary forced recovery often ended in a cluster that published nothing |
| [forced-recovery-older-than-checkpoints](forced-recovery-older-than-checkpoints.md) | After a forced recovery from an old log, writes were acknowledged and never published |
| [forced-recovery-reads-go-back](forced-recovery-reads-go-back.md) | After a forced recovery plain reads went backward |
| [forced-recovery-waits-for-a-node-that-left](forced-recovery-waits-for-a-node-that-left.md) | A forced recovery waited for a node that had been replaced, and `--lost` refused to name it |
| [foreign-disk-replaces-the-data](foreign-disk-replaces-the-data.md) | One disk from another cluster, or from before a fresh start, replaced everybody's data |
| [full-disk-gets-its-work-back](full-disk-gets-its-work-back.md) | A worker with a full disk stopped results every 15 s |
| [full-disks-look-like-no-quorum](full-disks-look-like-no-quorum.md) | Full disks are reported as a lost quorum |
| [gateway-spins-after-a-second-log](gateway-spins-after-a-second-log.md) | A gateway that had heard a second log asked the leader without end |
| [grown-cluster-recovers-to-one-replica](grown-cluster-recovers-to-one-replica.md) | After a forced recovery from before it grew, a cluster kept one replica for good |
| [healthy-after-a-pause](healthy-after-a-pause.md) | After a pause of the log's nodes, the cluster said healthy on the word of heartbeats from before it |
| [healthy-just-after-a-disk-was-emptied](healthy-just-after-a-disk-was-emptied.md) | Emptying one log disk after another, each as soon as the status said `healthy`, stopped the cluster for good |
| [heartbeats-swamp-a-new-leader](heartbeats-swamp-a-new-leader.md) | After an outage of the log, its next leader could be sent every node's heartbeat in full several times |
| [hung-sync-stops-publishing](hung-sync-stops-publishing.md) | One node whose syncs hung stopped all publishing |
| [identity-put-back-in-old-format](identity-put-back-in-old-format.md) | A removed `identity` file came back with an older format |
| [innocent-graph-waits-for-room](innocent-graph-waits-for-room.md) | After a forced recovery, a graph that had not grown waited for room |
| [interrupted-recovery-forgets-a-graph](interrupted-recovery-forgets-a-graph.md) | A forced recovery whose leader changed halfway did not bring back a new graph |
| [late-witness-is-ignored](late-witness-is-ignored.md) | A node that knew of lost writes was ignored if it started late. **Fixed in part** |
| [late-witness-misses-a-drop](late-witness-misses-a-drop.md) | A late witness did not stop the cluster if only drops and creations were lost. **Fixed in part** |
| [late-workers-lose-a-graph](late-workers-lose-a-graph.md) | A forced recovery lost a whole graph if the workers were started over a minute after the log |
| [later-writers-push-adopted-records-out](later-writers-push-adopted-records-out.md) | Writers after a forced recovery made it forget a request, and the tickets did not say so |
| [layout-numbers-run-out](layout-numbers-run-out.md) | After 430 forced recoveries, creating a graph crashed the log's nodes |
| [leader-ignores-a-vote-for-itself](leader-ignores-a-vote-for-itself.md) | A leader went on after a higher vote that named itself |
| [log-ends-at-its-cut](log-ends-at-its-cut.md) | After a forced recovery from a log that was damaged just after its cut, a graph never published again |
| [log-from-before-two-replacements](log-from-before-two-replacements.md) | A log from before most of its nodes were replaced could not be recovered |
| [log-stays-down-after-failed-reads](log-stays-down-after-failed-reads.md) | After reads had failed for a while, the log stayed down and asked for a forced recovery |
| [lone-node-on-an-old-copy](lone-node-on-an-old-copy.md) | A cluster of one that was put back from an old copy gave one batch two results. **Fixed in part** |
| [lost-addition-beside-a-replacement](lost-addition-beside-a-replacement.md) | After a forced recovery, the log of a grown cluster stayed at two of its three replicas |
| [lost-batch-answers-410](lost-batch-answers-410.md) | A batch that a forced recovery had lost answered 410 after a minute, as if it had been published |
| [lost-drop-deletes-checkpoints](lost-drop-deletes-checkpoints.md) | A forced recovery deleted the checkpoints of graphs whose drop it had lost |
| [lost-member-holds-the-format](lost-member-holds-the-format.md) | A lost member kept a cluster on the old format, and nothing said so |
| [lost-receipt-passes-for-saved](lost-receipt-passes-for-saved.md) | A read after a lost receipt succeeded, and an idle client was not told of its lost write |
| [lost-workers-delete-the-only-copy](lost-workers-delete-the-only-copy.md) | Workers that returned after a forced recovery deleted a graph's only copy |
| [many-files-are-not-put-back](many-files-are-not-put-back.md) | Beyond 2,048 files, removed log files went unnoticed |
| [models-that-nobody-ran](models-that-nobody-ran.md) | CI ran none of the five large models of the log's recovery |
| [new-cluster-in-the-old-format](new-cluster-in-the-old-format.md) | A new cluster began in the released format |
| [new-history-on-a-damaged-log](new-history-on-a-damaged-log.md) | After a forced recovery from a log that had lost its beginning, the cluster did not come up again |
| [old-cut-over-a-running-node](old-cut-over-a-running-node.md) | An old copy written over one running node after another lost everything, while the cluster stayed healthy |
| [old-log-adopts-a-converted-checkpoint](old-log-adopts-a-converted-checkpoint.md) | A log of 0.1.0 could not go on from checkpoints that were made after the upgrade |
| [old-log-counts-a-replaced-node](old-log-counts-a-replaced-node.md) | A forced recovery waited for a node that was gone for good, although a majority ran |
| [old-log-ignores-deadlines](old-log-ignores-deadlines.md) | After a recovery from a log of 0.1.0, the first result had what had run out |
| [old-majority-goes-back](old-majority-goes-back.md) | With most of the log's disks put back from old copies, the cluster went back and used batch numbers again. **Fixed in part** |
| [once-lost-node-is-not-waited-for](once-lost-node-is-not-waited-for.md) | Long after a forced recovery, two emptied disks began a new cluster without the third |
| [one-log-of-the-other-side-meets-the-group](one-log-of-the-other-side-meets-the-group.md) | After a run on old copies, one newer log disk was spliced or overwritten, or stopped its node |
| [owed-job-hides-behind-an-adoption](owed-job-hides-behind-an-adoption.md) | Under manual batches, a graph could adopt a checkpoint and never publish again |
| [peers-learn-late-of-a-moved-cell](peers-learn-late-of-a-moved-cell.md) | Results waited half a second longer after a cell had moved |
| [pending-checkpoint-needs-cut-entries](pending-checkpoint-needs-cut-entries.md) | After a forced recovery from a log that ended at its cut, a graph took writes and never published |
| [recipes-after-a-rollback-lose-data](recipes-after-a-rollback-lose-data.md) | Both ways out of a stop on old copies lost the side that was to be kept |
| [recovered-graph-never-publishes](recovered-graph-never-publishes.md) | After a forced recovery, a graph that had been moved or dropped took writes and never published |
| [recovery-after-a-lost-restore](recovery-after-a-lost-restore.md) | A forced recovery from a log that lacked a restore sent batch numbers back. **Fixed in part** |
| [recovery-forgets-a-later-log-node](recovery-forgets-a-later-log-node.md) | A forced recovery lost everything if the surviving log node had come by `replace` and started last |
| [recovery-forgets-a-new-graph](recovery-forgets-a-new-graph.md) | A forced recovery deleted a graph that was newer than the surviving log |
| [recovery-gives-data-up-unasked](recovery-gives-data-up-unasked.md) | Two paths gave up saved updates without the operator's word |
| [recovery-ignores-later-checkpoints](recovery-ignores-later-checkpoints.md) | A forced recovery threw away whole checkpoints, and with them acknowledged updates |
| [recovery-in-a-move-by-disk](recovery-in-a-move-by-disk.md) | A forced recovery in the middle of a move by way of the disks lost the whole graph |
| [recovery-in-the-middle-of-a-replacement](recovery-in-the-middle-of-a-replacement.md) | A forced recovery from a log that ends in the middle of a replacement lost everything, or never became healthy |
| [recovery-keeps-what-was-given-up](recovery-keeps-what-was-given-up.md) | A forced recovery kept updates that only the nodes named as lost had saved |
| [recovery-loses-an-undropped-graph](recovery-loses-an-undropped-graph.md) | A forced recovery deleted or stranded an undropped graph, and a salvage gave a name the wrong data |
| [recovery-outruns-a-mend](recovery-outruns-a-mend.md) | A forced recovery went on from a shorter log while the longest was being mended |
| [recovery-prefers-a-damaged-checkpoint](recovery-prefers-a-damaged-checkpoint.md) | A forced recovery took a damaged checkpoint although an intact one was there |
| [recovery-purges-while-a-worker-is-silent](recovery-purges-while-a-worker-is-silent.md) | A forced recovery purged a dropped graph whose files a silent worker had |
| [recovery-waits-for-an-unreadable-note](recovery-waits-for-an-unreadable-note.md) | A forced recovery waited for ever for a node that was running |
| [redone-replacement-takes-the-wrong-node](redone-replacement-takes-the-wrong-node.md) | After a forced recovery, a log node stayed "catching up" for ever, and `replace` never ended |
| [redone-replacement-waits-for-the-gone](redone-replacement-waits-for-the-gone.md) | After a forced recovery, the log stayed at two copies while it waited for a new node that never started |
| [repeat-of-a-dropped-request](repeat-of-a-dropped-request.md) | After a forced recovery, a repeated write was acknowledged although it was in no result |
| [replaced-lone-node-forces-a-recovery](replaced-lone-node-forces-a-recovery.md) | A lone node that restarted during its own `replace` became a second cluster, and what it acknowledged was lost |
| [replayed-request-loses-its-position](replayed-request-loses-its-position.md) | After a forced recovery, a source went back before a request that the log then replayed |
| [request-replayed-on-a-checkpoint-that-has-it](request-replayed-on-a-checkpoint-that-has-it.md) | A forced recovery replayed a request on a checkpoint that already had it |
| [resends-answered-too-late-for-ever](resends-answered-too-late-for-ever.md) | Requests for old messages swamped a slow node for good |
| [retired-nodes-found-a-second-log](retired-nodes-found-a-second-log.md) | Two replaced log nodes that booted again founded a second log with a wiped one |
| [returned-checkpoint-is-ignored](returned-checkpoint-is-ignored.md) | A stranded graph stayed dead although its checkpoint had returned. **Fixed in part** |
| [running-voter-meets-the-other-side](running-voter-meets-the-other-side.md) | A voter that was only cut off brought its log into a run on old copies |
| [salvage-joins-two-histories](salvage-joins-two-histories.md) | A salvage put one history's log on another's checkpoint |
| [salvage-misses-losses](salvage-misses-losses.md) | A salvage lacked acknowledged updates, and did not say so |
| [second-log-ends-in-silence](second-log-ends-in-silence.md) | Nothing told of a second log's lost writes |
| [second-log-overrules-the-cluster](second-log-overrules-the-cluster.md) | One node's second log overruled two sound disks |
| [second-recovery-old-disk](second-recovery-old-disk.md) | After a second forced recovery, one old disk aborted both sound nodes |
| [second-recovery-reuses-a-skipped-generation](second-recovery-reuses-a-skipped-generation.md) | Two forced recoveries after a lost restore used the same batch numbers |
| [second-recovery-shows-other-pairs](second-recovery-shows-other-pairs.md) | After two forced recoveries, one batch had two results |
| [second-restart-stalls-a-replay](second-restart-stalls-a-replay.md) | A second restart during a replay stopped results for up to 36 s |
| [pause-taken-for-a-slow-disk](pause-taken-for-a-slow-disk.md) | After a pause, a leader handed over for a slow disk that was not slow |
| [silent-nodes-are-tried-in-turn](silent-nodes-are-tried-in-turn.md) | Clients and relays kept waiting for silent nodes |
| [slow-leader-waits-for-a-mended-follower](slow-leader-waits-for-a-mended-follower.md) | A leader with a slow disk kept leading, because a follower's had been slow a little earlier |
| [sound-job-held-in-an-upgrade](sound-job-held-in-an-upgrade.md) | A long but sound job published nothing until the last node was upgraded |
| [stale-reads-end-after-a-long-wait](stale-reads-end-after-a-long-wait.md) | Stale reads lacked a dead node's cells once the log had waited for 10 s |
| [stale-reads-lack-the-last-checkpoint](stale-reads-lack-the-last-checkpoint.md) | Stale reads failed if the log's last entry had made a checkpoint stable |
| [stale-reads-need-all-restarted](stale-reads-need-all-restarted.md) | Stale reads failed unless every node had restarted |
| [status-hides-full-disks](status-hides-full-disks.md) | With all disks full, the status did not say so |
| [status-names-no-silent-voter](status-names-no-silent-voter.md) | The status did not say why two of three log nodes elected no leader |
| [stray-copy-deletes-the-log](stray-copy-deletes-the-log.md) | An operator's copy of a log file made a node delete the original |
| [stuck-job-aborts-an-upgrade](stuck-job-aborts-an-upgrade.md) | Upgrading a cluster with a stuck job aborted two of its nodes |
| [survives-node-loss-gives-false-comfort](survives-node-loss-gives-false-comfort.md) | `survives_node_loss` was true although one loss stopped everything |
| [two-additions-get-one-place](two-additions-get-one-place.md) | Two additions that waited side by side gave the log a fourth voter |
| [two-empty-disks-start-a-second-log](two-empty-disks-start-a-second-log.md) | A cluster that had grown from one node began again, empty, when two of its three disks were lost |
| [two-recoveries-share-a-number](two-recoveries-share-a-number.md) | A second forced recovery lost a graph that had been filled since the first |
| [uncommitted-close-hides-a-checkpoint](uncommitted-close-hides-a-checkpoint.md) | A forced recovery passed over a newer checkpoint if the log ended in an uncommitted close of the same batch |
| [uncommitted-entry-hides-a-checkpoint](uncommitted-entry-hides-a-checkpoint.md) | A forced recovery could miss a graph's checkpoint if the log ended in entries that were never committed |
| [uncommitted-move-adopts-another-graph](uncommitted-move-adopts-another-graph.md) | After a forced recovery, a graph could get another graph's edges, or none |
| [unreadable-first-file-starts-anew](unreadable-first-file-starts-anew.md) | A forced recovery started anew, empty, when only the log's first file could not be read |
| [unreadable-log-gets-new-voters](unreadable-log-gets-new-voters.md) | After a recovery and its replacements, a log that could not be read for 30 s was written over |
| [unreadable-log-is-written-over](unreadable-log-is-written-over.md) | A log that could not be read for half a minute was written over, once a recovery had ever been forced |
| [waiting-replace-undoes-its-call-off](waiting-replace-undoes-its-call-off.md) | A `replace` that was still waiting undid its own call-off, and one that was repeated took a rival's success for its own |
| [recovery-adopts-an-old-releases-pairs](recovery-adopts-an-old-releases-pairs.md) | A forced recovery just after an upgrade could give a batch other pairs than were shown |
| [chains-given-to-full-disks](chains-given-to-full-disks.md) | A slow node's checkpoints were given to nodes whose disks were nearly full |
| [overtaken-fetch-starts-again](overtaken-fetch-starts-again.md) | The fetch of a large chain began again whenever a newer checkpoint became stable |
| [hung-disk-holds-up-checkpoints](hung-disk-holds-up-checkpoints.md) | A node that was excused from being a straggler held up all checkpoints for ever |
| [false-want-of-disk-space](false-want-of-disk-space.md) | Inserts got 507 for disks that had room |
| [large-cells-chase-each-other](large-cells-chase-each-other.md) | Nodes that were given a large cell were taken for slow, one after another. **Fixed in part** |
| [empty-log-outranks-real-ones](empty-log-outranks-real-ones.md) | A log without a beginning outranked the real ones |
| [hung-disk-keeps-betweenness](hung-disk-keeps-betweenness.md) | A worker whose disk hangs keeps its cell of betweenness |
| [late-mount-overwrites-the-log](late-mount-overwrites-the-log.md) | A disk that was put back under a running node was overwritten |
| [late-standby-could-have-mended-the-log](late-standby-could-have-mended-the-log.md) | A forced recovery gave up a damaged log before it had heard the standby |
| [lone-cell-never-loads](lone-cell-never-loads.md) | A cell stays on a node that cannot load it |
| [moved-nodes-keep-their-machines](moved-nodes-keep-their-machines.md) | After addresses were edited, all copies of a checkpoint could share a machine |
| [no-stale-reads-if-a-standby-is-ahead](no-stale-reads-if-a-standby-is-ahead.md) | There were no stale reads if a standby had the longest log |
| [node-runs-twice](node-runs-twice.md) | Two processes of one node gave the log two majorities |
| [outage-costs-a-dropped-graph](outage-costs-a-dropped-graph.md) | A graph that was dropped during an outage was purged by other graphs' writes |
| [overwritten-checkpoint-found-late](overwritten-checkpoint-found-late.md) | An overwritten checkpoint is found after 111 s |
| [own-files-fill-the-disks](own-files-fill-the-disks.md) | A cluster fills its own disks for good |
| [plain-read-older-than-a-stale-one](plain-read-older-than-a-stale-one.md) | A plain read was older than a stale read before it |
| [recovery-across-the-first-upgrade](recovery-across-the-first-upgrade.md) | A forced recovery on log disks from before the upgrade from 0.1.0 stranded a graph |
| [recovery-ignores-the-chosen-standby](recovery-ignores-the-chosen-standby.md) | A forced recovery never asked the standby that the leader had chosen |
| [reordered-hosts](reordered-hosts.md) | Another order of `hosts` started an empty cluster beside the real folders |
| [status-lists-a-successor-as-lost](status-lists-a-successor-as-lost.md) | The status listed a sound node beside the lost one whose checkpoints it was taking over |
| [status-misleads-while-the-log-waits](status-misleads-while-the-log-waits.md) | The status misled in four ways about the log's voters |
| [votes-freeze-or-lose-their-majority](votes-freeze-or-lose-their-majority.md) | Changes of votes waited for a bad disk, or chose voters that were dead |
| [frozen-process-shuts-its-successor-out](frozen-process-shuts-its-successor-out.md) | A moved node whose clock was behind was shut out by its frozen predecessor |
| [old-process-and-an-emptied-disk](old-process-and-an-emptied-disk.md) | With four voters, one emptied disk lets a node's old process back in. **Open** |
| [removed-twice-loses-all](removed-twice-loses-all.md) | A lone node whose folder was removed twice stopped, and so lost everything |
| [betweenness-scratch-is-not-charged](betweenness-scratch-is-not-charged.md) | The files of a job of betweenness are not counted when its graph moves or grows. **Open** |
| [checkpoint-that-never-fits](checkpoint-that-never-fits.md) | A pending checkpoint that fitted on no two nodes kept its space for good; it still does under manual batches. **Open** |
| [move-beside-a-pending-checkpoint](move-beside-a-pending-checkpoint.md) | A move that began beside a pending checkpoint filled short disks |
| [passing-507-after-a-checkpoint](passing-507-after-a-checkpoint.md) | Inserts got 507 while the nodes had yet to drop the last checkpoint |
| [pending-checkpoint-holds-the-disks](pending-checkpoint-holds-the-disks.md) | A checkpoint that fitted only twice never became stable, and left the cells no space |
| [checkpoint-remembers-the-deletes](checkpoint-remembers-the-deletes.md) | A checkpoint just after a mass deletion never fitted |
| [heartbeat-outlives-its-log](heartbeat-outlives-its-log.md) | A heartbeat of a log that had been put aside deposed the real leader |
| [reset-ousts-a-live-leader](reset-ousts-a-live-leader.md) | A reset of its connections ousted a live leader |
| [all-founders-return](all-founders-return.md) | Founders that all booted again empty displaced the log |
| [inserts-wait-for-a-long-checkpoint](inserts-wait-for-a-long-checkpoint.md) | On half-full disks, a stream waited 14 s |
| [slices-ignore-the-format](slices-ignore-the-format.md) | A checkpoint's slices were written in the wrong format during an upgrade |
| [hung-leader-waits-for-its-proposals](hung-leader-waits-for-its-proposals.md) | A leader whose disk hung kept the lead for 15 s |
| [export-of-another-history-is-removed](export-of-another-history-is-removed.md) | A worker removed a saved export of another history |
| [four-voters-fear-two-disks](four-voters-fear-two-disks.md) | Four voters that had been six could not restart without one |
| [capacities-fill-the-disks](capacities-fill-the-disks.md) | Inserts left no space for the pairs that a large capacity adds, so the cells failed amid the deletes |
| [handover-fills-short-disks](handover-fills-short-disks.md) | Handovers and rescues piled cells onto short disks for good; results can still stop until the last node is upgraded. **Open** |
| [passing-507-in-a-manual-batch](passing-507-in-a-manual-batch.md) | The charge for unsaved updates gave 507 where only a close could bring a checkpoint; it still can within one batch. **Open** |
| [old-upgrade-withdraws-results](old-upgrade-withdraws-results.md) | After an upgrade from 0.3.0 or earlier, old results answer 410, and so do plain reads under an open manual batch. **Open** |
| [one-lossy-link-is-not-found](one-lossy-link-is-not-found.md) | Results stay slow over one link that loses packets, and so do the clients of a lossy gateway. **Open** |
| [recovery-runs-later-checkpoints-in-the-old-format](recovery-runs-later-checkpoints-in-the-old-format.md) | after a recovery from a log of before the upgrade, a large matching's summary and pairs disagreed for good. |
| [deletes-take-the-cells-space](deletes-take-the-cells-space.md) | On disks with no room for the next checkpoint, a burst of deletes can stop results. **Open** |
| [old-disk-stops-up](old-disk-stops-up.md) | A node's own folder from before the upgrade from 0.2.0 kept all nodes down |
| [recovery-skips-late-workers](recovery-skips-late-workers.md) | A recovery from old copies did not wait for one or two silent workers, and lost what only they had |

| moves, growth and room | |
|---|---|
| [429-in-a-flood](429-in-a-flood.md) | Writers got 429 in a flood, though the next batch was moments away |
| [a-drain-waits-for-long-jobs](a-drain-waits-for-long-jobs.md) | While a graph's jobs took several seconds each, a drain took minutes to begin |
| [a-move-changes-pairs](a-move-changes-pairs.md) | A move to another grid changed pairs of a weighted matching |
| [a-move-charges-no-names](a-move-charges-no-names.md) | A move charges no names for the updates that its count has missed |
| [a-move-cuts-a-download-of-names-off](a-move-cuts-a-download-of-names-off.md) | A move cuts off a long download of a graph with text ids |
| [a-move-cuts-a-long-download-off](a-move-cuts-a-long-download-off.md) | A move cut off a download whose batch was past its minute |
| [a-move-cuts-readers-off](a-move-cuts-readers-off.md) | A move with no fault cut downloads off, and gave 503 for batches that were still to be readable |
| [a-move-loses-edges](a-move-loses-edges.md) | Saved edges vanished for good when a node paused while a graph moved |
| [a-split-passes-the-quota](a-split-passes-the-quota.md) | A split over cores took a graph to three times its quota |
| [a-trickle-of-deletes-gives-429-for-ever](a-trickle-of-deletes-gives-429-for-ever.md) | A trickle of deletes or releases gave inserts 429 without end |
| [add-after-an-interrupted-add](add-after-an-interrupted-add.md) | The workers of an interrupted `add` ran, were in `cluster.json`, and never joined |
| [close-waits-for-a-dead-node](close-waits-for-a-dead-node.md) | A manual close waited a minute after a node had died, or got a grid by that fault |
| [closes-put-off-a-checkpoint](closes-put-off-a-checkpoint.md) | Behind a long queue of manual batches, a write got 429 for minutes. **No promise is broken, and it stays** |
| [corrected-node-taken-for-another](corrected-node-taken-for-another.md) | A pending node whose address or memory was corrected was taken for another |
| [deleted-sources-stay-in-memory](deleted-sources-stay-in-memory.md) | Deleted sources stayed in the log nodes' memory, past any cap |
| [deletes-free-nothing](deletes-free-nothing.md) | Deleting 50,000 edges of a full cluster freed nothing |
| [disk-lost-just-after-growing-from-one-node](disk-lost-just-after-growing-from-one-node.md) | Just after `add` had made three nodes of one, the loss of the first disk still took everything |
| [drain-takes-a-rescues-room](drain-takes-a-rescues-room.md) | A worker was lost during a drain, and neither the drain nor the results ever went on |
| [drained-log-node-listed-as-a-worker](drained-log-node-listed-as-a-worker.md) | `cluster.json` still called a drained log node a worker |
| [drop-with-a-node-down](drop-with-a-node-down.md) | With one node down, a drop's room never came back, and an empty cluster answered 429 |
| [drops-starve-room](drops-starve-room.md) | A client that kept creating and dropping an empty graph gave another graph a false 507 |
| [edges-unavailable-in-a-long-move](edges-unavailable-in-a-long-move.md) | A read of `edges` got 503 from a cluster with no fault, while its graph went by way of the disks |
| [edited-addresses](edited-addresses.md) | A cluster whose addresses had been edited stopped publishing once nodes restarted |
| [empty-graph-takes-the-spare-room](empty-graph-takes-the-spare-room.md) | Three nodes with two replicas were full at 486,000 edges |
| [equal-clusters-differ-after-a-move](equal-clusters-differ-after-a-move.md) | Two equal clusters gave different results once a graph had moved |
| [false-507-that-passes-by-itself](false-507-that-passes-by-itself.md) | A nearly full cluster answered 507, and later took the same insert though nothing was deleted |
| [first-node-waits-for-one-that-never-started](first-node-waits-for-one-that-never-started.md) | After an `add` whose new node never started, a cluster of one did not come up again. **Fixed in part** |
| [first-node-with-an-old-file](first-node-with-an-old-file.md) | The first node of a grown cluster started a second log, with an old file and an old disk. **Fixed in part** |
| [full-after-add-says-wait](full-after-add-says-wait.md) | After `add`, a full cluster answered 429 for a minute, and blamed a fault that there was not |
| [full-just-after-a-move](full-just-after-a-move.md) | A cluster that had just grown said that it was full for two seconds, which ended a load |
| [full-without-a-warning](full-without-a-warning.md) | The status said that the cluster was full, and had no warning |
| [fullness-without-a-warning](fullness-without-a-warning.md) | The status gave a fullness of 1.00 without a warning |
| [gateways-miss-a-replacement](gateways-miss-a-replacement.md) | After a `replace`, the new gateway had no address |
| [graph-moved-onto-a-lost-node](graph-moved-onto-a-lost-node.md) | With one worker or one zone lost, a growing graph stopped publishing for good |
| [graph-spreads-into-deleted-edges](graph-spreads-into-deleted-edges.md) | After deletes in a full cluster, a graph spread, and the deleted edges did not fit again. **Fixed in part** |
| [graphs-that-fit-are-refused](graphs-that-fit-are-refused.md) | `up --memory` and `drain` refused graphs that fit, and a fourth node gave a full cluster no room |
| [grown-node-forgets-replicas](grown-node-forgets-replicas.md) | One node with `--replicas 2` kept one replica after it had grown |
| [hubs-meet-in-a-move](hubs-meet-in-a-move.md) | Nodes passed their memory cap when a graph with hubs moved to another grid |
| [huge-quota-ends-the-nodes](huge-quota-ends-the-nodes.md) | A quota of 2^64 − 1 and one offer ended the log's nodes |
| [inherited-deletes-free-nothing](inherited-deletes-free-nothing.md) | Deletes in a manual batch gave no room back if their graph moved before its close |
| [interrupted-replace-stops-up](interrupted-replace-stops-up.md) | After an interrupted `replace`, `up` waited five minutes and then killed a healthy cluster |
| [large-nodes-are-full-when-empty](large-nodes-are-full-when-empty.md) | Three nodes of 16 GiB were full with 5.7% of their memory in use |
| [last-graph-refused-during-a-move](last-graph-refused-during-a-move.md) | The 256th graph got 507 while another was moving |
| [lone-cell-never-catches-up](lone-cell-never-catches-up.md) | On a slow network, a graph of one cell never caught up after a restart |
| [lost-twin-unreported](lost-twin-unreported.md) | A cell that had lost a replica for good showed in neither `healthy` nor `warnings` |
| [more-memory-kills-the-cluster](more-memory-kills-the-cluster.md) | Giving a full cluster more memory made its nodes panic at every start |
| [move-with-a-source-waits-for-a-close](move-with-a-source-waits-for-a-close.md) | A graph that a connector overloaded did not move to another grid until the load eased |
| [moves-that-only-seem-to-gain](moves-that-only-seem-to-gain.md) | A 507 came while much still fitted, and an undrop found its room taken |
| [offers-lose-their-reserve](offers-lose-their-reserve.md) | A graph over its quota, or beside a small one, refused offers and retirements |
| [one-copy-after-growing-from-one-node](one-copy-after-growing-from-one-node.md) | A cluster that had grown from one node said `healthy`, and lost everything with one disk |
| [pending-node-stops-an-old-one](pending-node-stops-an-old-one.md) | A node of 0.2.0 could not start while a new command's `add` was pending |
| [refused-memory-moves-graphs](refused-memory-moves-graphs.md) | An `up --memory` that failed left graphs on other layouts |
| [replace-after-replace-refused](replace-after-replace-refused.md) | `replace` of a node that had just come by `replace` was refused: "does not hold the log" |
| [replace-ends-while-the-old-node-is-needed](replace-ends-while-the-old-node-is-needed.md) | `replace` succeeded while the old node was still needed |
| [replace-misses-a-new-leader](replace-misses-a-new-leader.md) | Of several `replace` commands at once, all but one failed |
| [replace-waits-for-an-old-program](replace-waits-for-an-old-program.md) | `replace` waited for a node that an older command had started |
| [replay-without-a-reason](replay-without-a-reason.md) | With no fault, all copies of a graph replayed for half a minute, and no message said why |
| [rescue-takes-the-spare-room](rescue-takes-the-spare-room.md) | A full cluster that kept spare room stopped while a node was away, and then refused offers |
| [restart-before-a-replacement-is-redone](restart-before-a-replacement-is-redone.md) | Soon after a forced recovery, a restart waited for a node that had left |
| [room-back-a-batch-late](room-back-a-batch-late.md) | The room of deletes came back a batch late if the batch also had inserts |
| [room-depends-on-the-placement](room-depends-on-the-placement.md) | A 507 passed after a restart, and an undrop did not fit where it had been |
| [rough-warning-advises-nodes](rough-warning-advises-nodes.md) | The warning of a rough betweenness advised more nodes, where they would not have helped |
| [small-graphs-crowd-a-large-one](small-graphs-crowd-a-large-one.md) | Beside a few small graphs, three nodes held under 500,000 edges |
| [spare-room-stays-lost](spare-room-stays-lost.md) | After restarts in turn, a full cluster did not get its spare room back |
| [standbys-came-from-each-nodes-file](standbys-came-from-each-nodes-file.md) | Each node worked the standbys out from its own file |
| [stopped-cell-loses-its-readers](stopped-cell-loses-its-readers.md) | Pairs could not be read during a move by way of the disks |
| [too-few-batches-amid-faults](too-few-batches-amid-faults.md) | A test of to-kafka failed on a busy machine, though nothing was wrong |
| [too-many-positions-to-load](too-many-positions-to-load.md) | A checkpoint with very many long positions could be written, and never loaded |
| [twins-full-early](twins-full-early.md) | Three nodes with twins were full at 428,000 edges, and not 500,000 |
| [twins-full-early-after-growing](twins-full-early-after-growing.md) | Three nodes with twins did not hold 500,000 edges if the cluster had begun with another size |
| [undrop-beside-exact-graphs](undrop-beside-exact-graphs.md) | An undrop got 507 although exact graphs could have made room |
| [unreadable-pin-hides-a-copy](unreadable-pin-hides-a-copy.md) | A damaged file of a stopped cell could keep its node from serving that batch's pairs |
| [wait-starts-again](wait-starts-again.md) | `waiting_ms` started again under a new leader |
| [warning-advises-useless-memory](warning-advises-useless-memory.md) | The status advised more memory where that gave a sparse graph no more room |
| [worker-lost-during-a-move](worker-lost-during-a-move.md) | One of nine workers was lost as a move began, and a graph that had fitted on three stopped for good |
| [many-matchings-load-slowly](many-matchings-load-slowly.md) | Many middling matchings loaded over 20 times slower than in 0.3.0. **Fixed in part** |
| [move-stops-the-neighbours-inserts](move-stops-the-neighbours-inserts.md) | One graph's move stopped the inserts of all others |
| [full-cluster-is-noted-too-early](full-cluster-is-noted-too-early.md) | A graph spread into the room that deleted edges needed again |
| [hub-is-refused-on-large-nodes](hub-is-refused-on-large-nodes.md) | A graph with a hub got 507 on large nodes that were three quarters empty |
| [time-decides-a-manual-move](time-decides-a-manual-move.md) | Under manual batches, the time decided at which batch a graph spread. **Fixed in part** |
| [moves-that-are-not-under-way](moves-that-are-not-under-way.md) | A full cluster answered 429 for ever, for moves that were not under way |

| memory | |
|---|---|
| [507-advises-useless-memory](507-advises-useless-memory.md) | The 507 advised more memory to a graph that could not use it |
| [all-checkpoints-fetched-at-once](all-checkpoints-fetched-at-once.md) | A node with an empty disk fetched all its checkpoints at once, in memory that no budget had |
| [busy-graphs-use-up-results](busy-graphs-use-up-results.md) | With many busy graphs on small nodes, all results stopped for half a minute or more |
| [capacities-leave-holes](capacities-leave-holes.md) | A node of 256 MiB passed its cap after many capacities had been set back to 1 |
| [code-returns-between-looks](code-returns-between-looks.md) | Busy nodes of 24 MiB peaked at 27 with a heap of 16 |
| [copies-of-the-ledger-pass-the-cap](copies-of-the-ledger-pass-the-cap.md) | With many producers, three nodes of 24 MiB peaked at 27 |
| [follower-never-catches-up](follower-never-catches-up.md) | A log node with an empty disk never caught up: "the log's state is too large to send" |
| [imports-of-claims-pass-the-cap](imports-of-claims-pass-the-cap.md) | Imports of claims take a gateway over its cap |
| [larger-nodes-pass-their-cap](larger-nodes-pass-their-cap.md) | A plain load took a node of 448 MiB to 478, and deletes and a refill took one of 256 to 295 |
| [ledger-has-no-share](ledger-has-no-share.md) | With a large ledger and busy gateways, three nodes of 24 MiB peaked at 25.8. **Fixed in part** |
| [ledger-passes-cap](ledger-passes-cap.md) | Under manual batches the log's nodes passed their cap, although every graph was empty. **Fixed in part** |
| [memory-without-a-share](memory-without-a-share.md) | Some memory has no share of the cap. **Open** |
| [message-larger-than-a-frame](message-larger-than-a-frame.md) | A message between cells of over 6 MiB would have stopped its graph for ever |
| [quiet-graph-keeps-its-history](quiet-graph-keeps-its-history.md) | A graph with no edges kept 283 MiB of files and a checkpoint of 201 MiB |
| [quiet-graphs-keep-room-for-results](quiet-graphs-keep-room-for-results.md) | A gateway's memory grew with every graph that had ever been busy |
| [second-ledger-while-loading](second-ledger-while-loading.md) | A log node that caught up from another's state held the ledger three times |
| [slow-follower-fills-the-leaders-disk](slow-follower-fills-the-leaders-disk.md) | A log node that was slower than the writes kept the leader from dropping any entry |
| [smallest-nodes-pass-cap](smallest-nodes-pass-cap.md) | Nodes of 24 and 32 MiB passed their caps, even with a graph of 100 edges |
| [steady-stream-passes-cap](steady-stream-passes-cap.md) | A steady stream and two abandoned downloads took a node of 64 MiB past its cap |
| [temporary-files-unchecked](temporary-files-unchecked.md) | A byte that changed in a gateway's temporary file would have been saved as another edge |
| [unopened-message-released-twice](unopened-message-released-twice.md) | A message that no cell opened gave its room back twice |
| [what-if-passes-the-cap](what-if-passes-the-cap.md) | A long what-if, or a malformed list of claims, took a small node over its cap |
| [code-outruns-the-last-margin](code-outruns-the-last-margin.md) | A node of 24 MiB passed its cap with a heap of 8. **Open** |
| [status-hides-too-little-memory](status-hides-too-little-memory.md) | The status did not say that nodes had too little memory |

| requests and claims | |
|---|---|
| [archive-misses-a-graphs-end](archive-misses-a-graphs-end.md) | The archive missed the end of a dropped graph. **Fixed in part** |
| [batch-has-two-times](batch-has-two-times.md) | A drop or a usage probe gave a batch a second time |
| [carrying-starts-over](carrying-starts-over.md) | Carrying started over again and again, and filled the log. **Fixed in part** |
| [claim-in-another-history](claim-in-another-history.md) | A claim was granted in a history that had gone back |
| [claim-judged-late](claim-judged-late.md) | A release that was sent after a claim had been saved did not end it |
| [claims-batch-skipped](claims-batch-skipped.md) | A claim's batch was never published, and it was answered for a later one |
| [clock-jump-stays](clock-jump-stays.md) | A jump of all clocks for 5 s put batch time ahead for a month. **Fixed in part** |
| [confirmed-claim-expires](confirmed-claim-expires.md) | A confirmed claim ran out, and a backup invented its deadline |
| [doubt-on-full-cluster](doubt-on-full-cluster.md) | A write that was in doubt on a full cluster blocked its client for good |
| [empty-row-shifts-a-matrix](empty-row-shifts-a-matrix.md) | An empty row gave a matrix's later rows other numbers |
| [fast-leader-expires-results](fast-leader-expires-results.md) | A leader with a fast clock cut a result's minute short |
| [first-graphs-share-an-id](first-graphs-share-an-id.md) | The graphs that a cluster begins with share an id |
| [held-close-outlives-its-client](held-close-outlives-its-client.md) | A held close took effect after its client had hung up |
| [killed-load](killed-load.md) | Loading a file again after a killed load brought a deleted edge back |
| [killed-program-lands-late](killed-program-lands-late.md) | The last request of a killed `claim` or Python program could land behind what was done after it |
| [late-drop](late-drop.md) | A drop that had returned later destroyed the next graph of that name |
| [late-drop-undoes-an-undrop](late-drop-undoes-an-undrop.md) | The late copy of a drop undid an undrop |
| [late-news-of-a-drop-denies-a-namesake](late-news-of-a-drop-denies-a-namesake.md) | A gateway that had been paused said that a graph did not exist |
| [late-plain-request](late-plain-request.md) | A plain DELETE that had waited at a paused gateway dropped the next graph of that name. **Fixed in part** |
| [late-write](late-write.md) | After a long pause of a gateway, a claim that had been released was booked again |
| [lean-graphs-judge-few-claims](lean-graphs-judge-few-claims.md) | A full graph took under 1,000 claims a batch, and refused an import of 256 |
| [precedence-for-a-sleeping-writer](precedence-for-a-sleeping-writer.md) | Under overload, room was kept for writers that were asleep |
| [load-starves-claims](load-starves-claims.md) | A load that outruns the cells keeps all claims out |
| [long-position](long-position.md) | A source's position of 4,096 bytes got 431 |
| [namesake-on-a-worker-that-is-no-witness](namesake-on-a-worker-that-is-no-witness.md) | After a run on old copies, a graph went on from the other history on a worker that was no witness |
| [past-deadline-eats-inserts](past-deadline-eats-inserts.md) | A deadline that had passed swallowed the inserts after it |
| [refused-but-applied](refused-but-applied.md) | A write that was reported as refused was applied, and the client then got 409 for every write |
| [refused-claim-comes-back](refused-claim-comes-back.md) | A claim was answered `not_held`, and was held after an undrop |
| [refused-group-looks-granted](refused-group-looks-granted.md) | A late repeat says that a refused group was granted. **Fixed in part** |
| [release-behind-a-killed-claim](release-behind-a-killed-claim.md) | `release` said that a pair was free, and it stayed booked for good |
| [release-by-an-older-client](release-by-an-older-client.md) | A Python client that had been writing for a while released a pair, and it stayed booked |
| [releases-starve-a-slow-writer](releases-starve-a-slow-writer.md) | A writer on a slow link saved nothing for as long as others were releasing pairs |
| [renaming-during-an-upgrade](renaming-during-an-upgrade.md) | During an upgrade from 0.2.0, a write for a graph's former name could land in the renamed graph. **That upgrade now stops all nodes** |
| [renumbered-claim-answered-early](renumbered-claim-answered-early.md) | After a forced recovery, a repeated claim was refused and then held |
| [repeat-after-a-recovery](repeat-after-a-recovery.md) | After a forced recovery, a repeated write was applied twice. **Fixed in part** |
| [repeat-not-remembered](repeat-not-remembered.md) | A producer could be forgotten minutes after its last request |
| [repeat-refused](repeat-refused.md) | The repeat of an applied write got 400 once the name had another definition |
| [repeated-claim-gives-an-old-grant](repeated-claim-gives-an-old-grant.md) | A claim that was made again returned a grant that had ended |
| [repeated-claim-without-a-receipt](repeated-claim-without-a-receipt.md) | The repeat of a claim on a dropped graph was answered without `Roundhouse-Receipt` |
| [repeated-import-is-refused](repeated-import-is-refused.md) | The repeat of an applied claim or import got 409 once its name had passed to a graph with other ids |
| [request-after-hang-up](request-after-hang-up.md) | A plain write, DELETE or PUT acted although its client had hung up long before |
| [rescued-cell-asks-the-dead-relay](rescued-cell-asks-the-dead-relay.md) | With the leader's zone cut off, an update often waited over two seconds |
| [restarted-majority-follows-a-jump](restarted-majority-follows-a-jump.md) | Two log nodes that restarted during a jump of the clocks followed it, although the third held it |
| [resume-other-graph](resume-other-graph.md) | A subscriber kept the pairs of a graph that had been dropped and made again |
| [resumed-too-late](resumed-too-late.md) | A write that was resumed after more than an hour could be applied twice, or be called refused |
| [rust-read-before-a-claim](rust-read-before-a-claim.md) | In Rust, a read could be older than the outcome of a claim that the client had just been given |
| [short-names-overflow-an-entry](short-names-overflow-an-entry.md) | A request of very short names ended the log's leader, and then the next |
| [skip-after-half-a-line](skip-after-half-a-line.md) | The advice to skip lost rows after a line that was partly saved |
| [slow-clock-puts-time-ahead](slow-clock-puts-time-ahead.md) | One slow clock put batch time hours ahead |
| [slow-release-ends-a-later-claim](slow-release-ends-a-later-claim.md) | One release ended two claims, and another owner was granted a pair that was booked |
| [slow-uplink-never-gets-through](slow-uplink-never-gets-through.md) | On an uplink of 2 Mbit/s, `load` never got a full request to a healthy cluster. **Fixed in part** |
| [source-denied](source-denied.md) | A gateway that had been paused denied a source that was acknowledged |
| [source-fills-manual-batch](source-fills-manual-batch.md) | A source that only moved its position could leave a manual batch no room for its updates |
| [source-manual-batch](source-manual-batch.md) | A manual batch was full at 32,768 updates when a source moved between them |
| [source-version-reused](source-version-reused.md) | After a forced recovery, a source's version was given out twice and a record was skipped |
| [tiny-ranking-takes-a-second](tiny-ranking-takes-a-second.md) | A tiny ranking took a second |
| [undone-setback-ends-offers](undone-setback-ends-offers.md) | A setback of the clocks that was undone ended the offers made meanwhile. **Fixed in part** |
| [undrop-closes-a-manual-batch](undrop-closes-a-manual-batch.md) | An undrop or a skip published half of a manual batch. **Fixed in part** |
| [write-lands-in-a-renamed-graph](write-lands-in-a-renamed-graph.md) | A write for one name landed in a graph that had been brought back under another |
| [moment-lacks-positions](moment-lacks-positions.md) | A moment between two of an archive's files lacked its connectors' positions. **Fixed in part** |
| [claim-in-doubt-stops-later-claims](claim-in-doubt-stops-later-claims.md) | A tick that got no answer stopped all later ones, or was settled in silence |
| [copy-publishes-half-a-manual-batch](copy-publishes-half-a-manual-batch.md) | A restore published half of another client's manual batch |
| [drop-dates-a-manual-batch](drop-dates-a-manual-batch.md) | Dropping a graph stopped the clock of the open manual batch |
| [granted-claim-called-not-held](granted-claim-called-not-held.md) | A repeat of a granted claim was told `not_held` |
| [guide-books-a-load-twice](guide-books-a-load-twice.md) | A dispatcher that followed the guide booked a load twice |
| [lapsed-offer-is-confirmed](lapsed-offer-is-confirmed.md) | An offer that had run out was confirmed |
| [receipt-keeps-a-lost-number](receipt-keeps-a-lost-number.md) | After a forced recovery, a receipt was below a result that lacked its write |
| [retried-claim-gives-an-ended-grant](retried-claim-gives-an-ended-grant.md) | A claim that the client repeated by itself returned an ended grant, or half a group |
| [standbys-clock-holds-time-back](standbys-clock-holds-time-back.md) | A standby's slow clock held batch time back |
| [tables-of-claims-are-misread](tables-of-claims-are-misread.md) | Tables of claims booked and declined pairs that nobody had named |
| [quota-dates-a-manual-batch](quota-dates-a-manual-batch.md) | A graph near its quota dated the manual batch of all |

| the sampled matching, which is gone | |
|---|---|
| [audit-crowded-out](audit-crowded-out.md) | With many small fleets, a job mended one pair in ten rounds |
| [audit-ties-bidders](audit-ties-bidders.md) | A job took thousands of rounds when loads bid for each other's fleets |
| [endless-audit](endless-audit.md) | A job never ended, and the disk filled |
| [fleet-rests-poor](fleet-rests-poor.md) | An outbid fleet came to rest at 0.6 of the best |
| [flood-of-bids](flood-of-bids.md) | Twelve thousand bids took 47 rounds on three small cells. **Fixed in part** |
| [gains-counted-in-every-column](gains-counted-in-every-column.md) | Deleting forty pairs took 46 rounds on a wide grid |
| [great-storm-on-few-nodes](great-storm-on-few-nodes.md) | Deleting 200,000 pairs on three nodes took over thirty rounds. **Fixed in part** |
| [load-in-two-pairs](load-in-two-pairs.md) | A load was in two pairs, and the cluster then never started again |
| [lone-edges-wait](lone-edges-wait.md) | Loads waited beside their free carriers for a job longer |
| [storm-rounds](storm-rounds.md) | Deleting a thousand pairs took two thousand rounds |
