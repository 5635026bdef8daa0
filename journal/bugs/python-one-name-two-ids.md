# Two Python processes gave one name two ids, and booked one load twice

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Two dispatchers inserted a NetworkX graph whose load was a `frozenset`, and both claims were granted. And a
client that had seen the nodes `17.0` and `44.0` saved hashes in place of the edge `(17, 44)`.

**Cause.** An id was the hash of `repr`, which for a set or a plain object differs between processes, and which tells equal names
apart. Known names were looked up by equality, even for integers.

**Fix.** `_spelling.py` spells equal names alike, and refuses the kinds of object for which it cannot. Whole floats are the ids
that they equal, and an integer is never looked up. Digits with leading zeros are their number, as the manual says and as `load`
reads them.

**Cost.** Objects of a user's own class, dataclasses and enumerations aside, are no longer names. Text, numbers and tuples of them
keep their ids, except for whole floats, booleans and digits with leading zeros. Those, sets, decimals, times with a zone and
dataclasses that hold tuples may get new ids: load such a graph again.

**Test.** Hashed names are gone. `test_two_clients_cannot_book_one_uuid_twice` in `python/tests/test_text_ids.py` tests the text ids that replaced them.
