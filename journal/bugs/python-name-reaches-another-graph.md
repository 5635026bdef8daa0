# In Python, the name `acme-x/../compat` read and dropped `compat`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A service that makes graphs' names from its users' input gave them every graph. An empty name, given to
`delete_vertices` or `edges`, stood for `compat` too.

**Cause.** The name was escaped but for `/` and `.`, and the HTTP library resolves `..`.

**Fix.** One function makes a graph's path, and raises `ValueError` for any name that the contract does not allow, before anything
is sent.

**Cost.** None.

**Test.** `test_a_bad_name_reaches_no_other_graph` in `python/tests/test_graphs.py`.
