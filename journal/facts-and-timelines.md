# One format for facts, methods and histories

> Area: structure. Status: current. Summary: saving facts apart from the method. Built in part

This is the design of format 17 as a whole. The last section says which parts are built. Figures for the others are arithmetic, and not measurements.

## The problem

A checkpoint of format 16 is one stream of a cell's arrays, in which edges, claims, prices and pairs share records. Its name is a layout and a batch. Three troubles follow.

- **An old method can never go.** The jobs since the last checkpoint must run again to the same results, so every change of the auction keeps the old rule beside the new.
- **Edges are written as often as prices.** A replay has to run the method, so it must be short, so checkpoints are frequent. On large nodes they write 2 to 5 kB for an update of 20 bytes.
- **A name can mean two things.** After old disks or a forced recovery, two histories use the same terms, batches and layouts. Recovery guesses which a file belongs to, and has guessed wrong.

## Facts and methods

*Facts* are edges, capacities, claims, deadlines and names. A *method* keeps prices and pairs. It is told of changes and reads the facts, but has no way to change them.

A method's replay is exact only if it meets the same slots, and each vertex's edges in the same order.

| how a replay gets those | what it costs |
|---|---|
| the method ignores slots and order | every tie goes by id, so a search cannot stop at the first free carrier. Its state needs 8 bytes more for each vertex that it names |
| slots follow the sorted ids of the last base | every base renumbers the living cell, and results depend on when bases are taken |
| **slots and order follow from the log alone** | a base lists the ids in order of slots |

The third asks only that a method never moves an edge or frees a slot. The facts alone, replayed from any older base with the same ends of jobs, are then the same bytes as under the method.
Once lists are kept sorted by slot, their order follows from the slots, and a base needs each edge only at its left end.

| file of a cell | has | is written |
|---|---|---|
| *base* | all facts after one job | when the tail has grown to the size of the base |
| *tail* | the cell's updates and the ends of its jobs, between two checkpoints | at each checkpoint |
| *state* | the method's version, its prices and pairs, and the changes of the view | at each checkpoint |

Tails are the cell's own files, and not the log. So the log is cut as often as today, no graph holds it, and a cell that is taken over reads only its own updates.
A start loads the base, applies the tails with no method, loads the state, and replays the jobs since as it does today.

For 150M edges without weights, a sorted base takes about 3.3 bytes an edge. With a tail of the same size and the next base half written, three copies take 25 bytes an edge, and 30 at worst.
An update of 11 bytes is written three times each to the log, a tail and, on average, a base: 100 bytes. That leaves 100 for the state, which so must be saved by increments, at most two changed vertices an update.
The longest tail has 45M updates. At the measured 0.35 to 1.4 µs each, nine cells apply it in 2 to 7 s.

**A change of method** is one entry, which the leader writes once every member offers the new version. From that batch, a cell keeps its facts and gives the published pairs to the new method.
A node that lacks a state's version takes only its pairs. Results before that answer 410, and the next has a new batch number.

**Older folders.** Their checkpoints are read by frozen decoders into facts and pairs, and the log since is applied with no method. The published digests and the number of claims check that.
Two rules of time differ between formats 15 and 16, and stay with the facts. No other branch on an old format is then needed. This upgrade stops all nodes once.

## Timelines

They have [a note of their own](timelines.md).

## What is built

- `Facts` holds a whole graph in one cell, and saves a section of its own. A test replays it alone from an old base, and gets the bytes that it has under [the solver](exact-solver.md).
- The rules for deadlines and for judging claims are written once, and the auction uses them too. The auction still keeps its facts among its own records.
- Older folders open [without the old methods](old-methods.md), by running their last jobs with the present one. That took the place of frozen decoders.
- [Patches and rarer checkpoints](cheap-files.md) took the place of a base and a tail.
- [The quarantine](quarantine.md) and [timelines](timelines.md).

Not built: facts on a grid, sorted lists, the three files, a change of method while nodes run, and manifests. The solver's state is saved whole.
