# A download of prices was cut off when its cell moved

> Area: the matching. Status: fixed.

**Found by** the last check of release 0.4.0, once in nine runs.

**How it showed.** Two clients read the prices of 300,000 edges in a loop while nodes were added. One read of 452 stood still for 8 s, and was then cut off.

**Cause.** Only the copy that has made a list of prices has it, and the list went with the copy. Downloads of pairs had pins that outlast a copy, and prices had none.

**Fix.** A stopped copy leaves its two most recently used lists as such pins. They cost their temporary files, until a minute after the last read. A node that dies still cuts the stream off, and clients then begin again.

**Test.** `a_download_of_prices_goes_on_across_a_move`.
