# Text ids, and decimals

> Area: clients and operators. Status: current. Summary: decimals, and vertices with names

Real loads have UUIDs, airports have codes, and prices have cents. Of 25 public data sets and reports that we tried, most did not load as they came.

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
| A keyed hash of 64 bits as the id | almost nothing changes | Among 100 million names, two collide with a chance of 1 in 3,700. The contract rules it out |
| Ids of 128 bits everywhere | no coordination | Every format and both measures change, and graphs with numbers pay too. The texts still need a home |
| A dictionary in the ledger | exact, with small ids | The ledger has 5 MiB on the smallest nodes, which is 100,000 UUIDs |
| A dictionary in the cells, which gateways ask before they write | exact | A new name waits for a job before its edge can be logged, and writes stop when a cell does |
| A stage between the log and the cells gives out ids | exact | Every update crosses the network twice more, and every job has two more exchanges |
| A keyed id, and only the vertex's home compares texts | each text is kept once | A collision is found after its write was acknowledged, and needs a replay with an exception in the log. Digests need FNV-1a in every copy anyway |
| Every cell that would hear of a vertex hears its text | exact, with no coordination, and the measures stay as they are | Chosen. A text is kept once in each cell of its row or column |

## How it works

`crates/core/rounds/src/named/` wraps any measure's cell. A graph with numbers is not wrapped.

- **In the log.** Before an update, the gateway puts records with the names that it uses, 19 bytes of text each, in the lane of the vertex's row or column.
  A name that the request has just used is not repeated. Deletes and claims carry theirs too, or they could hit the vertex that they collide with.
- **Ids.** The cells of a line hear the same names in the same order, so they give them the same ids without a message. A name's id is its FNV-1a, which makes the
  measure's digests the contract's for free. A name whose FNV-1a is taken gets an alias with the same low 32 bits, and only those bits choose a cell.
  While a graph has an alias, two more exchanges after each job (three in format 17) correct the digests. With keyed ids every job would need them.
- **Freeing.** Each job opens with one exchange, in which the cells of a line send a bit for each name of some shards. A name that none uses goes.
  For a matching the bits ride on its own first messages. At first they had an exchange of their own, in which an edge's cell also told the others a claim's true ids. That made five hops of freshness seven.
  But a cell needs the true id only of the end that is in its own line, and it has that name itself.
- **Answers.** A name's home also keeps it in its view, so older batches have their names. Gateways ask the homes a page at a time.
  The cell that has a vertex's edges has all their names, so it breaks ties by text itself.
- **A trap.** An id can pass to another name between two batches. Changes by id then hide changes by name, so the gateway looks such vertices up again.
- **Another.** The JSON reader replaces an overlong string with a stand-in, which would have been a valid name. It now has a tab.

## What it costs

[earlier-figures.md](earlier-figures.md#text-ids) has the figures. No one place takes the time: the largest part is the kernel's, for the bytes.

At first a UUID took two records, and its id was written again in the edge: 73 bytes for an edge to another carrier, against 11 with numbers. That kept
0.39 of the rate. Now a UUID in lower case is logged as its 16 bytes, and a name's id counts as the last end of its side: 35 bytes, and about half the rate.

Measured again with the auction, once the opening had no exchange of its own, in alternating runs on three busy cores that the generator shared:

| | numbers | UUIDs |
|---|---|---|
| nine nodes, 2.5M edges, 150 ms a round: freshness p50 and p99, ms | 655 and 821; 648 and 902 | 671 and 842; 672 and 839 |
| three nodes, 1M edges, 50,000 a second, no delay | 33 and 64; 30 and 97; 32 and 57 | 37 and 105; 39 and 78; 41 and 140 |
| saved a second, of 1.5M offered | 1.49M; 1.49M; 1.50M | 0.80M; 0.61M |
| CPU-s for a million there | 1.6; 1.7; 1.6 | 3.9; 4.7 |

So the rounds are the same, and the rate is still about half, or a little under. A first try with 400,000 edges showed UUIDs three times fresher: that graph had stayed in one cell.
No function has over 6% of the profile. The kernel has a quarter, and looking names up an eighth. Fetching them in two passes, with no branch on what is read, took the lookups from 4.8 and 5.7% of a whole
run's samples to 3.7 and 3.6%. The rest follows the bytes, which are twice as many in a request and three times in the log. Only ids that gateways know could avoid that, and they lost above.

- Room for names grows with the root of the number of cells. In a betweenness every cell has every name.
- Anyone can make names that share their low 32 bits, and so fill one row. The cap holds, and such a graph is full early.
- Vertices with equal scores are ordered by text among a ranking's first 10,000. Which of those that tie at its end are in it goes by id.
