# Far over the cap, subscribers evicted each other

> Area: the gateway and keys. Status: fixed.

**How it showed.** 1,500 subscribers came to three gateways that take 384. In a minute only 20 to 27 got a whole snapshot, and every download of `pairs` was cut off.

**Cause.** A newcomer always took the place of whoever had gone longest without a byte, even one that was only waiting for the cluster. That client came back
after 0.1 s and did the same to the next.

**Fix.** A stream is admitted before its head is sent, or gets 429. It gives way only if its socket has been full for 5 s, or its client has hung up. Subscribers get
128 of 160 slots, so that downloads go on. After a 429 on a read, both clients try the other gateways, and then wait for one to four times `Retry-After`.

**Cost.** A crowd that never reads can keep new streams out for 5 s at a time. A refused download has already fetched its first page. With TLS, at most 128
clients can have a full socket at once, and beyond that the longest stalled still goes: room for 160 took the TLS front over its share of memory.

**Test.** `subscribers_over_the_cap_get_429_and_cut_off_neither_subscribers_nor_downloads` and `p7_streams_whose_clients_have_stalled_give_way`.
