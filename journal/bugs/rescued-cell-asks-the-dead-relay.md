# With the leader's zone cut off, an update often waited over two seconds

> Area: requests and claims. Status: fixed.

**How it showed.** On six simulated nodes, about half of all seeds took 2.1 s, and the others 1.5 s.

**Cause.** The old leader's cell is rescued half a second before the work of its zone's other node, which had that cell's relay. By then the
cell paused 320 ms between requests. It asks a sender's copies in turn, so one more pause could go to the dead one.

**Fix.** When the board gives a sender other copies, a cell that waits for it goes back to the shortest pause.

**Cost.** A few more requests after each move.

**Test.** `a_cell_that_has_long_waited_for_its_relay_asks_the_new_one_at_once` in `sim`.
