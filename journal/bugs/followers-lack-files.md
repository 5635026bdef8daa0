# A gateway of 512 MiB refused followers before it had 10,000

> Area: the gateway and keys. Status: fixed.

**How it showed.** Under a limit of 20,000 open files, the last hundred or so got 429. By the same sums a larger gateway, or one that is no worker, held only 4,375.

**Cause.** Followers had the files that the other caps left, and those caps grow with the memory.

**Fix.** Where the memory allows 10,000, their files are set aside first. The other caps never fall below those of a node of 64 MiB for that.

**Cost.** Under such a limit a large gateway works on about 1,300 claims and 640 reads at once, and not 3,100 and 1,550. With 32,000 files it has all.

**Test.** `any_gateway_of_512_mib_or_more_holds_ten_thousand_followers_within_20_000_files` in `node/gateway/src/limits.rs`.
