# After a restore, from-kafka ended the restored claims, and a load was booked twice

> Area: connectors and the chart. Status: fixed.

**How it showed.** An offer was made, withdrawn, made again and claimed. After a backup and a restore, the connector applied the old delete
again. The claim was gone, and another owner was granted the load.

**Cause.** Backups held no positions of sources, so the connector began at the oldest records.

**Fix.** A backup holds each source's position as of its own batch, and a restore writes them last. Sources move on before a backup can ask,
so the ledger notes their positions at the close that the backup asks for, and at every manual close. Where there is still no position (an
older backup, or another `--source`), from-kafka refuses a graph that has claims unless it is given `--replay`.

**Cost.** A field in a close, one more call to the leader, and a second copy of the positions in the ledger. A backup of a graph with
sources closes a batch. Backups gain parts that older programs ignore. A topic that already has records needs `--replay` to begin feeding a
graph that has claims.

**Test.** `test_a_source_comes_back_at_the_position_that_goes_with_the_edges` in `python/tests/test_backups.py`, and
`test_old_deletes_end_no_claim_of_a_restored_graph` in `python/tests/packaged/test_kafka.py`.
