# A gate for methods that match large graphs

> Area: testing and measuring. Status: current. Summary: six marketplaces and two rivals, by which a method for large matchings is judged

The auction was tuned on the families that also judged it, and those are calm: few of their updates follow the published pairs.
So a new method is judged on six `market-` families, written by someone who had not seen it. Their settings were fixed before any method ran on them.

    peers/gate.py --method auction= --edges 1M --seeds 1 2 3
    cargo run --release -p roundhouse-matching --example study -- market-rush --edges 1000000 --grid 2x2 --gate

## The families

All are on a map, on which a carrier has an edge to each load within its reach. Published pairs are offered. Four in five are booked and leave, and the others lose their edge for good.

| family | what sets it apart |
|---|---|
| `market-rush` | Two loads in five come in local rushes at surge prices. A rush brings up to a fiftieth of all loads. |
| `market-freight` | Rates follow Pareto's law, from 600 to 2 million, and keep changing. Loads have 100 edges, and need one of three kinds of equipment. |
| `market-fleets` | Fleets of up to a hundredth of all trucks leave with their pairs, and others come elsewhere. A booking lowers a fleet's capacity for a while. |
| `market-highways` | There are as many trucks as loads, along lines and at a nearly flat rate, so alternating paths are long. |
| `market-shortage` | Edges have costs, there are four trucks to five loads, and towns have fewer. A load without a truck costs 900 s. |
| `market-bookings` | Three quarters of the updates come from offers, which go to the pairs that were just published. |

## The columns

Time is simulated, so that all but the two columns of CPU are the same on any machine. A job takes 50 ms and the delay of each round. The rivals are charged two rounds, and nothing for their work.
The stream changes 5% of the edges a second, up to 500,000 updates. It runs for 2 s, and is then measured for 6 s.

| column | what it is |
|---|---|
| S | The switch cost of all contenders. By default it is 3% of the mean weight, or cost, of the greedy pairs after the load. |
| quality | A result's share of the reference's optimum, as the mean of three checks. |
| read | The same for the result before it, on the graph as it is when that result is published. Pairs whose edges have gone count nothing. |
| proved | The mean of every result's weight over its `upper_bound`. |
| churn% | The share of the pairs that are undone in a second, although their edges stayed. |
| cost | The cost over the least, where each load without a pair costs the unmatched cost. |
| rounds, most | The mean and the most of a job. |
| cpu_us | The cells' CPU time for an update. The greedy rule is not charged for keeping its graph. |
| slowest_ms | The longest job, if each cell had a core. A method keeps up only if this is near 50. |
| under% | Of the connected parts of changes that undo a pair, those that gain less than S for each. Parts at a lowered capacity are exempt. Promise P10 asks for 0. |

## The auction at 1M edges

This is one run with seed 1, on a 2×2 grid and with the dev profile. No job took more than two rounds.

| family | delay | method | quality | read | proved | churn% | cost | cpu_us | under% |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| rush | 0 | auction | 0.9878 | 0.9871 | 0.9357 | 5.77 | - | 1.88 | 46.64 |
| rush | 0 | greedy | 0.9443 | 0.9438 | - | 0.00 | - | 0.19 | 0.00 |
| rush | 0 | resolver | 0.9982 | 0.9976 | 0.9875 | 2.49 | - | 1.07 | 0.00 |
| rush | 150 | auction | 0.9763 | 0.9716 | 0.9141 | 4.08 | - | 1.39 | 43.48 |
| rush | 150 | greedy | 0.9445 | 0.9404 | - | 0.00 | - | 0.18 | 0.00 |
| rush | 150 | resolver | 0.9982 | 0.9928 | 0.9873 | 2.40 | - | 0.86 | 0.00 |
| freight | 0 | auction | 0.9889 | 0.9884 | 0.9284 | 9.36 | - | 1.67 | 56.22 |
| freight | 0 | greedy | 0.9538 | 0.9531 | - | 0.00 | - | 0.09 | 0.00 |
| freight | 0 | resolver | 0.9978 | 0.9968 | 0.9738 | 4.13 | - | 1.26 | 0.00 |
| freight | 150 | auction | 0.9803 | 0.9759 | 0.9058 | 5.24 | - | 0.95 | 46.86 |
| freight | 150 | greedy | 0.9600 | 0.9561 | - | 0.00 | - | 0.10 | 0.00 |
| freight | 150 | resolver | 0.9976 | 0.9928 | 0.9739 | 3.32 | - | 1.08 | 0.00 |
| fleets | 0 | auction | 0.9831 | 0.9822 | 0.8628 | 24.94 | - | 12.61 | 53.56 |
| fleets | 0 | greedy | 0.9588 | 0.9571 | - | 0.00 | - | 3.42 | 0.00 |
| fleets | 0 | resolver | 0.9991 | 0.9977 | 0.9867 | 7.91 | - | 39.68 | 0.00 |
| fleets | 150 | auction | 0.9494 | 0.9397 | 0.7552 | 11.27 | - | 4.92 | 51.39 |
| fleets | 150 | greedy | 0.9612 | 0.9513 | - | 0.00 | - | 1.89 | 0.00 |
| fleets | 150 | resolver | 0.9988 | 0.9842 | 0.9866 | 5.39 | - | 59.26 | 0.00 |
| highways | 0 | auction | 0.9886 | 0.9878 | 0.8645 | 21.35 | - | 8.05 | 79.58 |
| highways | 0 | greedy | 0.9425 | 0.9417 | - | 0.00 | - | 0.19 | 0.00 |
| highways | 0 | resolver | 0.9985 | 0.9979 | 0.9812 | 3.79 | - | 1.56 | 0.00 |
| highways | 150 | auction | 0.9697 | 0.9654 | 0.8458 | 7.78 | - | 3.06 | 75.86 |
| highways | 150 | greedy | 0.9420 | 0.9372 | - | 0.00 | - | 0.23 | 0.00 |
| highways | 150 | resolver | 0.9985 | 0.9938 | 0.9811 | 3.38 | - | 1.61 | 0.00 |
| shortage | 0 | auction | 0.9858 | 0.9852 | 0.9659 | 31.83 | 1.0278 | 6.12 | 50.57 |
| shortage | 0 | greedy | 0.9507 | 0.9500 | - | 0.00 | 1.0960 | 0.19 | 0.00 |
| shortage | 0 | resolver | 0.9999 | 0.9993 | 0.9980 | 9.68 | 1.0002 | 1.39 | 0.00 |
| shortage | 150 | auction | 0.9648 | 0.9603 | 0.9335 | 11.85 | 1.0691 | 3.78 | 48.41 |
| shortage | 150 | greedy | 0.9503 | 0.9459 | - | 0.00 | 1.0968 | 0.25 | 0.00 |
| shortage | 150 | resolver | 0.9999 | 0.9952 | 0.9980 | 8.51 | 1.0002 | 0.97 | 0.00 |
| bookings | 0 | auction | 0.9862 | 0.9853 | 0.9343 | 7.51 | - | 1.53 | 47.66 |
| bookings | 0 | greedy | 0.9521 | 0.9510 | - | 0.00 | - | 0.20 | 0.00 |
| bookings | 0 | resolver | 0.9982 | 0.9972 | 0.9806 | 4.40 | - | 1.33 | 0.00 |
| bookings | 150 | auction | 0.9727 | 0.9656 | 0.9118 | 4.31 | - | 1.22 | 42.28 |
| bookings | 150 | greedy | 0.9535 | 0.9470 | - | 0.00 | - | 0.16 | 0.00 |
| bookings | 150 | resolver | 0.9981 | 0.9902 | 0.9805 | 4.02 | - | 1.15 | 0.00 |

## Choices

- **Each contender has a market of its own.** One recorded stream would be fairer to compare, but its bookings would follow only one contender's pairs.
- **The re-solver is the engine's exact solver without a limit on its work.** It must say `exact` in every job. The reference, which starts from scratch, gives only the optimum at the checks, as a trial has 160 jobs.
- **A job's CPU time does not delay the next.** That would make every figure depend on the machine. It flatters a slow method, which `slowest_ms` shows: the re-solver needs over 2 s for some jobs of `market-fleets`.
