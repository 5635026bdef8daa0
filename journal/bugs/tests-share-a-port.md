# A connector's test failed now and then with "Address already in use"

> Area: connectors and the chart. Status: fixed.

**How it showed.** Two connectors that were started together were given the same port for their metrics.

**Cause.** A port counted as free until its process had bound it, and again while a server was restarting.

**Fix.** The tests reserve each port for as long as their process runs, by a name that all of them share.

**Cost.** None.

**Test.** None of its own: it is `free_port` in `python/tests/packaged/services.py`.
