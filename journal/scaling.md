# Scaling takes over where fleets make the searches slow

> Area: the matching. Status: current. Summary: an auction with shrinking steps beside the exact solver's searches, and when each has its turn

## The problem

[The exact solver](exact-solver.md) moves one load with each search. Where loads tie at two fleets, each search visits all their loads: 5,000, 10,000 and 20,000 orders took 1.1, 3.7 and 15.6 s.
From the carriers' side each search reads all edges of a fleet. Five earlier patches of the search had each mended one shape at most.

## The options

The first three were weighed on paper, and not built.

| option | why not |
|---|---|
| keep a fleet's subtree when its tree is felled, and find it a new parent | It mends ties. But a fleet that is reached by edges that do not tie loses its way after every path, and must read all its edges for the next. |
| a heap of loads for each two fleets | It stores every edge a second time, and does nothing for a fleet beside single trucks. |
| a budget, and an inexact result when it is spent | A manual batch would not be exact, and a stream would stay poor. |
| **an auction with ε-scaling** | It knows nothing of shapes. A price moves by a whole step for one reading of the edges, however many loads tie. |

An auction is slow on long chains, where searches are quick, and it reads the whole graph for a small change. So it does not replace them. They take turns with doubling work, and scaling works on a copy.
Its prices are made exact by rounding at a gap among their remainders. With few fleets such a gap comes early, so only graphs with many carriers need the finest steps.

## When it has its turn

Only looks at carriers of 16 places or more, and at their loads, count. Scaling begins when those reach half of the job's work, but 16 for each edge at least and 64 at most. It may then make 400 for each edge.
So a graph without fleets never uses it, and a stream does up to 1.25M edges, beyond which its job would take too long. A larger graph gets it at rest, in a manual batch, or when 2+ε demands more work.

That rule alone was wrong. In a market of 1.1M edges with many ties, three fleets and 80,000 trucks, the searches were stuck with only a third of their looks at the fleets. Its results stayed at 0.78 to 0.90 of their bounds.
So after two inexact results an eighth is enough, if the graph is at rest or its result is over a sixteenth short of its bound. When a fleet leaves or returns there, the second or third result is now exact.
That job took 2.2 to 2.7 s on crowded cores, where one of the searches took up to 0.7. Scaling that has failed waits for 32 jobs or more.

## Figures

Reads for each edge in the worst of six great batches, from `solver/tests.rs`, in an early version that began after 16 looks an edge. Places are for half of the orders, or for 90% beside trucks.

| pay | fleets | 5,000 orders | 40,000 |
|---|--:|--:|--:|
| the same at all | 2 | 88 | 100 |
| the order's and the fleet's | 10 | 126 | 167 |
| the same, beside trucks | 2 | 185 | 203 |
| by distance in a plane | 10 | 60 | 61 |

Single runs of `study FAMILY --exact --edges 1000000 --cell-mib 700 --checks 1`, in millions of looks of the searches and of scaling, with the first rule alone and 8 looks for each edge.

| | without | with |
|---|--:|--:|
| `city`, `city-short`, `city-crowded` | 135, 21, 61 | the same |
| `fleets`, `weighted-fleets`, `weighted-giant`, `tenders` | 233, 223, 107, 529 | the same |
| `market-freight`, `market-shortage` | 145, 154 | the same |
| `market-fleets` | 1,391 | 357 + 428 |

`market-fleets` ended its load at 1.000 of the best in place of 0.969. But its longest job took 2.3 s in place of 0.5, on crowded cores.
Remembering what each load's other choices were last worth cut the longest scaling from 140M looks to 102M, and 1.1 s.

The wrong guess was that fewer, larger steps would be quicker. With each step a 4th, 8th and 16th of the last, the six scalings of that run took 295M, 301M and 333M looks.

## What is left

Scaling cannot be spread over several jobs, as the solver has no saved form for prices that are only nearly right. That would shorten the longest jobs, and serve larger streams.
