# What only many machines can tell about freshness

> Area: testing and measuring. Status: current. Summary: the questions for which real machines were borrowed, after release 0.4.0

1. Where does the time go at 2 billion priced edges, with the fixes since 0.4.0, for a user who streams as soon as the load has ended? Do the files still fit, now that writes reserve disk?
   One machine has neither the memory nor the separate disks and cores. This needs twelve machines of 8 cores.
2. Does the hub's row miss 2 s because 400 nodes share one machine's cores, or would it on separate small machines too?
3. What is left of both misses once their causes are mended?
