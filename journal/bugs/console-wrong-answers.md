# The console booked a carrier that nobody had chosen

> Area: the gateway and keys. Status: fixed.

**How it showed.** With the pointer on Book, another client deleted that edge, and the press booked the next carrier. The console also said "Released." when
nothing was, showed a booked load as unbooked, kept a dropped graph's ranking, and counted 10^18 updates once a graph was called `owner`.

**Cause.** Rows were reused by position, or rebuilt twice a second. A release's receipt was taken for its outcome. A booking was looked for only among the
eight options and four holders of an explanation. A failed read left its card as it was. One pattern quoted ids in every answer, also where the keys are graphs' names.

**Fix.** Lists are keyed. That alone would not mend the booking, as the next row still slides under the pointer. So an option keeps its row, a gone one is struck out, Book
and Release have a column each, and a press just after the table has moved does nothing. A release reads its pair before and after. A load's own pair is always a row.

**Cost.** The options are in order of weight only until they change. If another client ends a claim between the first read and the release, the page still says "Released".

**Test.** `python/tests/test_console.py`, in Chromium.
