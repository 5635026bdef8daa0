# Python 3.11 and 3.12 gave one name two ids, and a load was booked twice

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A load whose name had an emoji of Unicode 15 was claimed from both versions, and both claims were granted. A tester found it, on
real processes.

**Cause.** Text was spelt by `repr`, which escapes the characters that the interpreter's Unicode does not know. Python 3.13 also writes an IPv4
address within an IPv6 one in another way.

**Fix.** Both are spelt as Python 3.11 does. The package has the table of Unicode 14's printable characters for that. Every character then had the
same spelling in 3.11, 3.12 and 3.13.

**Cost.** Such a name that was saved from Python 3.12 or later has another id from now on. Delete its edges with the old client, and insert them
again. Ids from 3.11 stay.

**Test.** Hashed names are gone. `test_two_clients_cannot_book_one_uuid_twice` in `python/tests/test_text_ids.py` tests the text ids that replaced them.
