# Text ids, and decimals

Real loads have UUIDs, airports have codes, and prices have cents. Of 25 public data sets and reports that we tried, most did not load as they came.
Decimals are built. Text ids are only designed: their figures below are arithmetic, and none is measured.

## Decimals

| option | outcome |
|---|---|
| floats in the cells | Sums would depend on their order, so twins and replays could differ, and bounds would no longer be proofs |
| each client scales by itself | Two clients can disagree, and the graph does not say which is right |
| integers on the wire too, behind a query parameter | Little code. But a backup's CSV, loaded by hand, would be 100 times too large |
| the gateway rounds, and all behind it has integers | Chosen. No measure, checkpoint or digest changes |

- Text is rounded as text. As a double, 2.675 is below the half and would go to 2.67. A float in Arrow or Parquet counts as its shortest spelling, so it agrees with CSV.
- `"decimals": 0` rounds, and a graph without the field refuses fractions.
- A definition lies inside entries and snapshots, where nothing can be appended. Its `bool` became an enum whose first two variants have the same bytes, and whose third has a list of settings.
- `load --create` gives two places even if the file needs one, since the next file may have cents. It takes `1.250` alone for no evidence.
- A wrong first try: `load` scaled its rows and sent them as whole numbers, which the gateway scaled again. The tests of the reader passed, and only the digest of a real graph showed it.

## Text ids: what is asked

Vertices are strings of up to 128 bytes. Two are never one vertex, and a hash may decide that only if it is keyed and has 96 bits. Every answer has the text, and
ordered ones go by its bytes. Digests use FNV-1a of the text. A name's memory comes back with its vertex, the cap holds, and `dense` with UUIDs keeps half its rate.

Records, stores, letters, views and exports all have ids of 64 bits. A vertex has a copy in each cell of its row or column, of 29 to 34 bytes.

## Options

| option | for | against |
|---|---|---|
| A. A keyed hash of 64 bits as the id | almost nothing changes | Among 100 million names, two collide with a chance of 1 in 3,700. The contract rules it out |
| B. Ids of 128 bits everywhere | no coordination, and no refusal | Every format and both measures change. A vertex's copy grows by a quarter and a record by up to 16 bytes, for numbers too, unless all that code is compiled twice. The texts still need a home |
| C. A dictionary in the ledger | exact, with small ids | The ledger has 5 MiB on the smallest nodes, which is 100,000 UUIDs. Every update would cost the leader two lookups |
| D. A dictionary in the cells, which gateways ask before they write | exact | A new name waits for a job before its edge can be logged, which doubles freshness. Writes stop when a cell does. A cached id may be freed meanwhile |
| E. Texts as the keys in every cell | exact, and ordered | As B, and with up to 128 bytes for each copy |
| F. As A, and the vertex's home cell compares the texts | exact, and the measures keep their ids | A collision is found after its write was acknowledged, so it needs a remedy and not a refusal |
| G. A stage between the log and the cells gives out ids | exact, and the measures keep their ids | Every update crosses the network twice more, and every job has two more exchanges |

## The choice: F

1. **Ids.** The gateway's id for a text is SipHash of it, keyed by the graph's secret. Lanes and room are worked out from that as they are now.
2. **Names in the log.** Before its updates, a request has one record for each distinct name that it uses, in the lane of that vertex's home.
   It is charged to that cell with its length. Only the home keeps the text: 36 bytes and about 16 of overhead for a UUID, once and not in each copy.
   Deletes and claims carry their names too, or they could hit the vertex that they collide with.
3. **Digests.** FNV-1a does not follow from the keyed id. So the lane of a second, short record is the vertex's row or column, and each copy keeps those 8 bytes.
   FNV-1a as the id would save them, but anyone can make its collisions.
4. **A collision.** A home that is given another text for a live id fails its job, which is then not published. The leader logs an exception: this text has
   that other id, in the same row and column, from that position on. The graph replays from its checkpoint, and relays rewrite the requests that have the name.
   A gateway gives two colliding names of one request different ids by the same rule. It costs one replay, and the key keeps clients from causing it.
   The simulation must run with a hash of 12 bits, or this path would never be tested.
5. **Answers.** The home writes texts to its view, so that every readable batch has the names of its vertices. A lookup costs one more call, to the partner's home.
   A stream of pairs asks each home once for a page's names. A cell cannot order edges by names that it lacks, so for equal weights at a `limit`, and for `lefts`,
   the gateway pages through all that tie, and keeps the first by their texts.
6. **Freeing.** A cell tells the home when its copy of a vertex goes, in a letter that it sends anyway. The text goes when no copy, capacity or duration is left.
7. **Moves and backups.** Texts are exported by home. A backup has them in its CSV, so a restore may use another key.

A UUID line has 81 bytes where a numeric one has up to 49, and needs two hashes. Most of the cost is in the log. If every update had two names that
its request has not used, a record would grow from 19 bytes to about 150. If a load's 50 edges share its name and no carrier repeats, it grows from 11 to about 80.
So half the rate is in doubt wherever the log is the limit.

## If that is too slow, or step 4 too intricate

Let the name's record be sent only with inserts, capacities and durations, and let the others carry 64 more bits of the keyed hash, which the contract allows.
Beyond that, B needs no remedy for collisions. It becomes cheap once cells number their vertices by row and column, and keep ids only at home.

## Order of work

The definition's setting and the parsers; names in records and in the home's store, with room; digests; lookups, then streams; freeing; the remedy; exports and backups;
the clients. Python's hashed names go last, with a tested way to convert such a graph.
