# Loading a file again after a killed load brought a deleted edge back

> Area: requests and claims. Status: fixed.

**How it showed.** A load was killed while a request of it waited at a paused gateway. The file was loaded again, as the manual advises.
Then the gateway woke, and an edge that the file deletes was back. `restore --again` had the same flaw.

**Cause.** The second run writes under another producer, so nothing ordered the first run's request before it.

**Fix.** The first request of `load` and `restore` to a graph has the log void all [tickets](late-write.md) for that graph. What the
killed run had on its way is then either applied already, or never. So that a stream of small loads cannot starve other clients, the leader
holds such requests back for a moment after a client has found its ticket void.

**Cost.** One more entry in the log for each load. Every other client of that graph sends one request again. Beside other writers, a load
may begin up to 0.4 s later.

**Test.** `late::a_killed_load_brings_back_no_edge_once_the_file_has_been_loaded_again` among the contract's tests, and
`requests::a_stream_of_loads_does_not_keep_a_slow_client_from_writing` among the simulation's tests of graphs.
