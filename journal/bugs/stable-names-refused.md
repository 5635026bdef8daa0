# Python refused some names that every process spells alike, and gave others a new id

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Once unstable names were refused, so were pandas's periods, intervals and durations, NumPy's times in nanoseconds,
subclasses of dataclasses, and enumerations with lists as values. A tuple within a dataclass or an enumeration got another id than in older backups.

**Cause.** The list of kinds was too short, and spelt such a tuple without the spaces of its `repr`.

**Fix.** They are spelt again, as `repr` does wherever that gives equal names one spelling.

**Cost.** A kind that equals a plainer one, as pandas's `Timedelta` does, has that one's id and no longer its own.

**Test.** Hashed names are gone. `test_two_clients_cannot_book_one_uuid_twice` in `python/tests/test_text_ids.py` tests the text ids that replaced them.
