# Stalled TLS clients could take a gateway just past its share

> Area: the matching. Status: fixed. Summary: Stalled TLS clients took 34 KB too much

**How it showed.** `p7_a_full_house_stays_connected_within_its_share_…` failed once. With 100 copies at a time, over a tenth did, none by more than 34 KB of 4 MiB.

**Cause.** The worst case, with every stalled client holding most of a record, no longer fitted. Sockets had just become a little larger, which is the likely reason.

**Fix.** An eighth fewer clients may be stalled at once, which frees about 136 KiB of that share.
